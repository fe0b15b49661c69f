# `sk.compat.enable()` fails if Dask has been imported and xarray has not

Kind: crash. State: fixed.

Found by a developer who ran `tests/api/test_docstrings.py` apart from the other tests, which import xarray first.

## How it shows

`import dask.array, skerry as sk; sk.compat.enable()` raises `ImportError`. So does the example in that function's docstring. It fails at e6a87bc too, and ran at 212931b.

## Cause

Dask's wrappers import `adapters/writing.py`, and so `without_dask.py`, which imports xarray. That sets off xarray's patches, and `xarray_adjustments.py` asks the unfinished `without_dask` for `HAS_DASK`.

## Fix

Neither module imports xarray any more. A first fix imported it before them, and so still raised where it is not installed.

## Cost

None.

## Tests

`the_wrappers_can_be_enabled_once_dask_is_imported_and_xarray_is_not` in `tests/api/adapters/cases_adapters.py`.
There too: `the_wrappers_can_be_enabled_where_dask_is_installed_and_xarray_is_not`.
