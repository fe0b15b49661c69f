# `pd.isna` missed a gap in a list of our scalars

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed

`pd.isna([x.mean() for x in stations])` was all false.

## Cause

The list never becomes a column, and `_finding_gaps` read scalars only once a dry run had left one.

## Fix

It always reads them.

## Cost

pandas infers the type of an array of objects before it looks for gaps.

## Tests

In `tests/integrations/cases_scalars.py`: `pandas_sees_a_gap_in_a_list_of_our_scalars`.
