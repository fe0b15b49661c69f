# `np.ma.median`, `np.asanyarray` and `np.vectorize` drop a mask

Kind: wrong. State: fixed.

Found by a model tester of the latest fixes.

## How it showed

`np.ma.median(x / area)`, `np.asanyarray(x / area).mean()` and the mean of a vectorised function's result are NaN.

## Cause

NumPy converts our array to a plain one, with NaN beneath the mask.

## Fix

`Masked.__array__` gives one of NumPy's masked arrays, which NumPy keeps wherever it keeps subclasses. `np.ma` also looks for `mask`, `_data` and `_baseclass`, so those exist.
Every function of `np.ma` was called in four ways before and after. None became worse, and `np.ma.sort` was mended too.

## Cost

Such a read also fetches the mask.

## Tests

In `tests/api/cases_masks_and_byte_order.py`: `numpys_own_functions_skip_what_a_quotient_masks`. Also `tests/api/test_masked.py`.

## What was still failing

`asanyarray_masks_the_land_in_a_mean_of_a_masked_product`. Whether NumPy masks the NaN of a mean or a variance along an axis depends on whether it happens to hold an array for the mask.
So such a result is read as a plain array. `np.ma.median` of it raises with advice. `np.asanyarray` cannot, since NumPy asks us just the same for `np.asarray`, which is right.

## Since then

Masks are no longer tracked: [a masked array is refused as an operand](../masks.md), so this cannot arise. The tests of what was tracked have gone, and `tests/api/test_masked.py` holds the refusal.
