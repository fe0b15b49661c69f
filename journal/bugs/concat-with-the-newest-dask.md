# `xr.concat` of ours and Dask's raised with Dask 2027.1

Kind: promise. State: fixed.

Found by [the tests with no pins](../with-no-pins.md).

## How it showed

It raised "Mixed array types". So did `isin` and `xr.ufuncs`.

## Cause

Dask's arrays now have a namespace of the Array API, and xarray allows only one beside NumPy's.

## Fix

Beside one of our arrays, xarray's two searches for a namespace pass over Dask's.

## Cost

One more patch of xarray, so `MOST_PATCHES` rose by one. Its source is the same in 2026.9 and 2026.12.

## Tests

In `tests/api/cases_beside_other_packages.py`: `xarray_joins_ours_and_dasks_that_have_a_namespace`.
