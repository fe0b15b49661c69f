# A mean over land could not be filled with NaN

Kind: promise. State: fixed.

Found by a model tester of the latest fixes.

## How it showed

`np.ma.filled((x * area).mean(0), np.nan)` was refused, and so was `np.nan_to_num((x * area).std(0)).sum()`.

## Cause

We cannot tell whether NumPy masks such a mean, and refused even where that makes no difference.

## Fix

`filled` refuses only if it would change an element, and a sum only if a masked term is not zero.

The tester's case also took `std` with an area whose mask is an array of False. NumPy's deviation of a column of NaN is then an unmasked 0, and ours is NaN, as for plain arrays. So the case takes `std` with an area that has no such array.

## Cost

None.

## Tests

In `tests/api/cases_masks_and_byte_order.py`: `a_mean_over_land_may_be_filled_with_nan`.

## Since then

Masks are no longer tracked: [a masked array is refused as an operand](../masks.md), so this cannot arise. The tests of what was tracked have gone, and `tests/api/test_masked.py` holds the refusal.
