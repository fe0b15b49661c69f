# `pd.array` and `case_when` took our arrays for lists

Kind: promise. State: fixed.

Found by a model tester.

## How it showed

Singles became doubles, and a scalar of another dtype raised.

## Cause

Neither was among the entrances that read our arrays.

## Fix

Both are.

## Cost

One more patch.

## Tests

`pandas_array_widens_singles`, `case_when_raises_for_a_scalar_of_another_dtype`.
