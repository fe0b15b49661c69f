# The distinct rows of a wide table took minutes

Kind: promise. State: fixed.

Found by a model tester.

## How it showed

Six rows of 20,000 numbers had no answer in a minute.

## Cause

Each column took a sort.

## Fix

All columns are ranked at once, and each pair of ranks becomes one key, until 64 keys are left.

## Cost

Rows of over 64 elements take several temporary integers for each element.

## Tests

`the_distinct_rows_of_a_small_wide_table_take_minutes`, `tests/api/functions/test_installed_numpy.py`.
