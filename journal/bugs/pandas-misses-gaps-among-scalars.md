# pandas misses gaps in a column made of our scalars

Kind: wrong. State: fixed.

Found by a tester of the core, and by the comparison that checked [the fix for a list of scalars](pandas-misreads-a-list-of-scalars.md).

## How it showed

A table of yearly means of 3, NaN, 1 and 2 had a `max()` of 2, a `sum()` of NaN and a `count()` of 4. `dropna` and `sort_values` did nothing, and `mean(numeric_only=True)` left the column out. 212931b does the same.

## Cause

pandas chooses a column's dtype in compiled code, by the types of the items. It keeps our scalars as objects, and among objects it knows only Python's and NumPy's NaN.

## Fix

The functions that choose a column's dtype are wrapped too, and read our scalars first. Of 26 ways to make a column, 23 had differed from NumPy's, and two still do.

## What that left

A column that is told to hold objects keeps them, and so does `pd.DataFrame(scalar, index, columns)`. A hash for scalars was built, and did not help. pandas finds NaN in compiled loops, which cannot be wrapped.

## Cost

Three more patches, in any script that opens a mesh. A table waits for its scalars as it is made, except in a dry run. A column of a million tuples took 110 ms to make against 40, and one of strings no longer.

## Tests

`tests/api/cases_values.py`: `pandas_sees_a_gap_in_a_column_made_of_our_scalars`, and `nor_does_it_miss_one_in_a_column_of_objects`.

## The rest

Scalars are now [read at each entrance to a table](../pandas-entrances.md).
