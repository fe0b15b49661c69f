# pandas misses gaps in a column made of our scalars

Kind: wrong. State: open.

Found by the comparison that checked [the fix for a list of scalars](bug-pandas-misreads-a-list-of-scalars.md).

## How it showed

`pd.Series(list(x))`, for an `x` of 1, NaN and 5, has a `count()` of 3 and a `sum()` of NaN. NumPy's scalars give 2 and 6. `isna` and `value_counts` miss the gap too.

## Cause

pandas chooses a column's dtype in compiled code, by the types of the items. It keeps our scalars as objects, and among objects it knows only Python's and NumPy's NaN.

## What was tried

A hash for scalars was built, and did not help: `nunique` still counted the NaN. The patches to `isin` do not reach the making of a column.
Wrapping each of pandas's constructors was not built.

## What to do

Call `.item()` on each scalar, or give pandas the whole array.

## Tests

`tests/api/cases_values.py`: `pandas_sees_a_gap_in_a_column_made_of_our_scalars`, which is expected to fail.
