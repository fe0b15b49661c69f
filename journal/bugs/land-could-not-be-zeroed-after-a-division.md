# `g[np.isnan(g)] = 0` was refused after a division by a masked array

Kind: promise. State: partly fixed.

Found by a model tester who wrote none of the library.

## How it showed

With NaN on land and `dx` from netCDF4, any assignment to `g = sst / dx` raised `TypeError`. It ran at 444eece.

## Cause

Assignment was not among the steps whose effect on a mask is known.

## Fix

If the key is a masked array and the value is not, NumPy writes the numbers and leaves the mask. So do we. A masked sum whose terms have all been given numbers has NumPy's 0 beneath it.

Still refused, as accuracy.md says: a masked value, a plain key, and `diff` or a join of such a quotient.

## A failed attempt

Plain keys were allowed too, and unmasked what they assigned. A model tester found that this turned refusals into wrong sums.
`g.fill(1)` unmasked the land, a hard mask was ignored, and in NumPy `abs(g)`, `np.isnan(g)` and `g.mask` share the very mask that changes. That part was undone, and `tests/api/test_masked.py` has those refusals.

## Cost

The assignment waits to compare the key's mask with the target's.

## Tests

In `tests/api/cases_beside_other_packages.py`: `land_can_be_assigned_after_a_division_by_a_masked_array`.
Expected to fail: `land_can_be_assigned_in_a_mean_and_through_a_key_from_netcdf4`.
