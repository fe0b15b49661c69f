# Assigning values at points takes memory for every element

Kind: promise. State: fixed.

Found by a tester of the core.

## How it shows

`x[i, j, k] = values` added 1.07 shards to an array of booleans. Setting two elements of a spilled array was refused on its line, with the array unharmed. 212931b does the same.

## Cause

The last of several writes to one place must win, so `Turns` in `ops/rows.py` keeps an entry for every row of the target, however few the indices are.

## Fix

If routing all the points takes under 2 MiB, and under a quarter of the table, one worker sends them all. They then arrive in order, and need no table.
Otherwise the table is spilled with the result. A sparse table was not built, as it would have been a second kind of table.

## Cost

None in time: 999 points of 8,000 by 8,000 take 4.4 to 4.7 ms on four workers, where they took 7.1. Many points still take a byte or two for each element, which is counted.
A plan also counts the target of any such assignment twice, though it is written in place. That was so before, and can make it spill needlessly.

## Tests

In `tests/plan/cases_bounds.py`: `values_can_be_assigned_at_two_points_of_a_spilled_array` and `values_can_be_assigned_at_many_points_of_a_spilled_array`. `tests/ops/test_assigning_points.py`.
