# Assigning values at points takes memory for every element

Kind: promise. State: open.

Found by a tester of the core.

## How it shows

`x[i, j, k] = values` added 1.07 shards to an array of booleans. Setting two elements of a spilled array was refused on its line, with the array unharmed. 212931b does the same.

## Cause

The last of several writes to one place must win, so `Turns` in `ops/rows.py` keeps an entry for every row of the target, however few the indices are.

## What a fix needs

None was tried. With few indices, each worker could keep only those that it has been sent.

## Tests

Expected to fail, in `tests/plan/cases_bounds.py`: `values_can_be_assigned_at_two_points_of_a_spilled_array`.
