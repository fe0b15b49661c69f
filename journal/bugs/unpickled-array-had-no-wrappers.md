# A script that only unpickled an array had none of our wrappers

Kind: wrong. State: fixed. No release had it, since arrays could not be pickled then.

Found by a model, while it checked that a mesh's opening had made an older way to turn xarray's wrappers on needless.

## How it showed

A new process that ran `x = pickle.load(file)`, and used no name of `skerry`, got `[False, False, False]` from `pd.Series([1.0, 2.0, 3.0]).isin([x[2]])`, where `x[2]` was 2.
xarray's writers were not wrapped either, until xarray first asked for our chunk manager. No failed write was tried.

## Cause

Each public way into the package imported `skerry.integrations`. A pickle names `skerry.api.pickling`, which opened the default mesh without that.

## Fix

Every mesh imports the integrations as it opens, so no array can exist without them.

## Tests

`tests/io/formats/test_pickling.py`: `test_a_process_that_imports_skerry_only_by_unpickling_has_our_wrappers`.
