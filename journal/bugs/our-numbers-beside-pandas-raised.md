# `x * TimedeltaIndex` and `np.maximum(series, x.mean())` raised

Kind: promise. State: fixed.

Found by a model, as a lead.

## How it showed

They raised `TypeError`, or `AssertionError` for floats.

## Cause

pandas multiplied its durations by our array, and could not hold the result. And for a ufunc that is no operator, a table and our array each left the call to the other.

## Fix

pandas's operators read our numbers, as they do our times. A ufunc with a table and no keywords reads our operands too. The result is pandas's, and so is in the script anyway.

## Cost

Such an operator is computed in the script. In a dry run the operators are as they were.

## Tests

In `tests/api/cases_beside_other_packages.py`: `numbers_scale_the_durations_of_pandas` and `a_ufunc_takes_our_array_beside_a_table`.
