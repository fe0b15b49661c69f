# `np.ma.median`, `np.asanyarray` and `np.vectorize` drop a mask

Kind: wrong. State: open.

Found by a model tester of the latest fixes.

## How it showed

`np.ma.median(x / area)`, `np.asanyarray(x / area).mean()` and the mean of a vectorised function's result are NaN.

## Cause

NumPy converts our array to a plain one, with NaN beneath the mask.

## Fix

None has been tried.

## Still failing

In `tests/api/cases_masks_and_byte_order.py`: `numpys_own_functions_skip_what_a_quotient_masks`.
