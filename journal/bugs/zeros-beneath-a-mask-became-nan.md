# Zeros from `nan_to_num` became NaN again

Kind: wrong. State: fixed.

Found by a model tester of the latest fixes.

## How it showed

`np.nan_to_num(flux / area).astype("f4")` had NaN on land, for a masked `area`. SciPy's `nan_policy="omit"` counted the zeros.

## Cause

Each step put NaN beneath the whole mask, and the statistics took it that NaN was there.

## Fix

A step puts NaN only where an operand had it beneath its mask, or where the step itself masks. xarray and those statistics get NaN beneath the whole mask.

The numbers beneath a mask are computed with, as by NumPy's ufuncs. NumPy's operators leave their first operand there instead, so `np.asarray(y + 1)` has 0 where `np.add(y, 1)` and ours have 1.

## Cost

One more test for NaN in each such step.

## Tests

In `tests/api/cases_masks_and_byte_order.py`: `zeros_from_nan_to_num_stay_zeros_through_a_cast`, `statistics_that_omit_nan_skip_masked_numbers_too`.

## Since then

Masks are no longer tracked: [a masked array is refused as an operand](../masks.md), so this cannot arise. The tests of what was tracked have gone, and `tests/api/test_masked.py` holds the refusal.
