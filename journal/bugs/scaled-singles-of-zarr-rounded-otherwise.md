# Scaled singles from Zarr differed from xarray's in the last bit

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library. No release had it.

## How it showed, and why

Once [singles whose fill value is NaN kept their precision](three-small-differences-in-dtype.md), `sk.open_zarr` gave 123.45677 where xarray gave 123.45678. About a third of the elements differed.
Zarr's attributes are Python's floats, which NumPy rounds to singles before it multiplies or adds. We had made them NumPy's doubles, so the result was rounded afterwards.

## The fix

Such an attribute is now rounded first. That has no cost.

## Test

`test_zarrs_numbers_have_no_precision_of_their_own`.
