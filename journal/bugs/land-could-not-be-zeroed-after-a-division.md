# `g[np.isnan(g)] = 0` was refused after a division by a masked array

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed

With NaN on land and `dx` from netCDF4, any assignment to `g = sst / dx` raised `TypeError`. It ran at 444eece.

## Cause

Assignment was not among the steps whose effect on a mask is known.

## Fix

As in NumPy, it unmasks what it assigns, unless the key is a masked array and the value is not. A masked sum whose terms have all been given numbers has NumPy's 0 beneath it.

Still refused, as accuracy.md says: a masked value, a plain key for a target that has views, and `diff` or a join of such a quotient.

## Cost

The mask is copied, or the assignment waits to compare the key's mask with it.

## Tests

In `tests/api/cases_beside_other_packages.py`: `land_can_be_assigned_after_a_division_by_a_masked_array`.
