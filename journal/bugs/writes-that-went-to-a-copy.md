# Writes went to a copy, or only rebound a name

Kind: lost. State: fixed.

Found by a model tester who wrote none of the library.

## Cause

`x -= y` answered `NotImplemented` for a `DataArray` or `Series`, so Python did `x = x - y`. And `accumulate`, `cross` and `np.asarray(x.T)` claimed another order in memory than NumPy's, which decides whether a write shows.

## Fix

In-place operators take the values of xarray's and pandas's arrays, and refuse other kinds. The three results have NumPy's order. The first fix returned the bare array where NumPy returns a `DataArray`, which a second tester caught.

## Tests

`tests/api/cases_numpys_ways.py`, and `adding_a_data_array_in_place_gives_a_data_array`.
