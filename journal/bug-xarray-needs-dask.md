# `interp` and `compute=False` raise where Dask is not installed

Kind: promise. State: open.

## How it showed

With the `xarray` extra and SciPy alone, each raises an `ImportError` that names Dask. So did 212931b.

## Cause

xarray's `interp` makes Dask arrays of the coordinates beside any chunked array, though it then uses them only for Dask's.
And what `compute=False` returns is Dask's `Delayed`. Our tests always had Dask.

## Fix

None has been made. Installing Dask is enough, so the extra could require it. To do without, `interp` needs one more patch,
and their list may only shrink.

## Cost

None yet.

## Tests

Expected to fail, in `tests/api/adapters/cases_adapters.py`: `interp_and_templates_need_no_dask`.
