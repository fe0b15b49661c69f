# `compress` gave its result the condition's enumeration

Kind: wrong. State: fixed.

Found by a model tester.

## How it showed

`np.compress(mask, kinds)` had the names of `mask`.

## Cause

Metadata came from the first argument.

## Fix

For `compress` it comes from the second.

## Cost

None.

## Tests

In `tests/api/cases_dtypes.py`: `compress_does_not_give_its_result_the_conditions_enumeration`.
