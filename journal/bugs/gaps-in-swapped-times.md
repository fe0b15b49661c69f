# Gaps were missed in times of the other byte order

Kind: wrong. State: fixed.

Found by the tester who wrote [this review](../readings/formulas-and-loops.md).

## How it showed

Without flox, `groupby(...).last()` of `>M8[s]` gave NaT for groups that had dates. With flox it raised.

## Cause

Unlike numbers, times keep their byte order on the mesh. pandas' `isnull` reads their bytes as this machine's, and so did the scan behind `ffill`.

## Fix

Those two, and flox's data and labels, are first put in this machine's order, as a save's already were.

## Tests

`tests/api/test_times.py`: `test_gaps_are_found_in_times_of_the_other_byte_order`.
