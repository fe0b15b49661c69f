# `g[np.isnan(g)] = 0` is refused after a division by a masked array

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

With NaN on land and `dx` from netCDF4, any assignment to `g = sst / dx`, or to its mean, raises `TypeError`. It ran at 444eece, which kept no masks.
Assignment is not among the steps whose effect on a mask is known.

## Failed attempts

Each turned a refusal into a wrong answer, as a model tester showed, and was undone.

1. Unmask what is assigned. Then `g.fill(1)` unmasked the land, and a hard mask was ignored. And in NumPy `abs(g)`, `np.isnan(g)` and `g.mask` share the very mask that changes.
2. Allow only a masked key with a plain value, for which NumPy leaves the mask alone. Then `g + 273.15` was saved with 273.15 on land, where NumPy's has 0 beneath its mask.

## What was still failing

In `tests/api/cases_beside_other_packages.py`: `land_can_be_assigned_after_a_division_by_a_masked_array` and `land_can_be_assigned_in_a_mean_and_through_a_key_from_netcdf4`.

## Since then

Masks are no longer tracked: [a masked array is refused as an operand](../masks.md), so this cannot arise. The tests of what was tracked have gone, and `tests/api/test_masked.py` holds the refusal.
