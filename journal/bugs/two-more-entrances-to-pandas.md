# `pd.array` and `case_when` took our arrays for lists

Kind: promise. State: open.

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

## Still failing

`case_when_raises_for_a_scalar_of_another_dtype`, `pandas_array_widens_singles`. What is said above of a fix for these is not in the library; see [the work that is kept aside](../work-kept-aside.md).
