# Some steps dropped a mask in silence, or kept one that NumPy drops

Kind: wrong. State: fixed.

Found by a model tester of [the fix for masked results](product-with-a-masked-array-is-plain.md).

## How it showed

SciPy's statistics, `trapezoid`, `average` and `np.ma.filled` gave NaN where NumPy skips or fills. `np.copy` kept the mask. A write to a `DataArray` reached the masked result that it was made from.

## Cause

SciPy's calls took their operands apart before any operation saw the mask, and two of NumPy's functions divide, which masks. The rest had not been listed.

## Fix

SciPy's calls and `trapezoid` raise where the mask would matter. The others follow NumPy.
One difference is left on purpose: NumPy's `var` along a line of NaN is 0 if its array holds a mask of False, and ours is NaN.

## Cost

Those refusals. `average` and `trapezoid` wait, and xarray gets a copy.

## Tests

In `tests/api/cases_masked.py`: `a_write_to_a_data_array_leaves_the_masked_result_that_it_was_made_from`, `scipys_statistics_skip_what_is_masked`, `a_trapezoid_skips_what_its_own_division_masks`,
`an_average_by_masked_weights_masks_its_gaps`, `filling_a_masked_result_puts_in_the_value` and `numpys_copy_of_a_masked_result_is_plain`.
So are `an_anomaly_keeps_the_gaps_that_numpy_does_not_mask`, where a guessed mask had become certain beside another, and `a_mask_goes_with_its_array_to_another_mesh`.

## Since then

Masks are no longer tracked: [a masked array is refused as an operand](../masks.md), so this cannot arise. The tests of what was tracked have gone, and `tests/api/test_masked.py` holds the refusal.
