# `interp` and `compute=False` raise where Dask is not installed

Kind: promise. State: fixed.

Found by the reader who wrote [this review](../readings/small-fixes.md).

## How it showed

With the `xarray` extra and SciPy alone, each raised an `ImportError` that names Dask.

## Cause

xarray's `interp` makes Dask arrays of the coordinates beside any chunked array, though it then uses them only for Dask's.
And what `compute=False` returns is Dask's `Delayed`. Our tests always had Dask.

## Fix

Without Dask, the patch of `chunk` leaves `interp`'s coordinates as they are, and the writers' patches return an object of ours
that has `compute()`. No patch was added. Two were retired, so there are 50 again: our own `astype` now gives floats where xarray asks for booleans
as objects. That of `_datetime_nanreduce` cannot go, as pandas would gather the dates to look for gaps.

## Cost

None.

## Tests

tests/api/adapters/cases_adapters.py: `interp_and_templates_need_no_dask`. tests/api/adapters/test_without_dask.py.
