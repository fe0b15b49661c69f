# Ordinary steps after `x * area` were refused

Kind: promise. State: fixed.

Found by a model tester of [the fix for masked results](product-with-a-masked-array-is-plain.md).

## How it showed

A mean over land could not be stacked or assigned. The logarithm of a histogram raised, and so did `zeros_like` and `nan_to_num` of a quotient. All ran at 444eece.

## Cause

We did not know whether NumPy held an array for the mask, which decides whether a mean masks NaN. And those functions had not been listed.

## Fix

An operand's mask of False is now carried too, so no mask means NumPy's `nomask`. Histograms, FFTs and SciPy's results other than statistics are plain. The rest keep the mask, with their numbers beneath it.

## Cost

A byte for each element, where an operand holds a mask of False.

## Tests

In `tests/api/cases_masked.py`: `a_mean_with_gaps_of_a_product_with_an_area_can_be_used`, `results_that_are_always_plain_in_numpy_can_be_divided_and_logged`
and `the_gaps_of_a_quotient_can_be_filled_and_its_shape_copied`.

## Since then

Masks are no longer tracked: [a masked array is refused as an operand](../masks.md), so this cannot arise. The tests of what was tracked have gone, and `tests/api/test_masked.py` holds the refusal.
