# Ranks that take turns at a line with two collectives are refused

Kind: promise. State: fixed.

Found by the reader who wrote [this review](../readings/values-again.md).

## How it showed

In `local_map`, two ranks took turns at `add(total) / add(count)` and `add(zeros) / add(zeros)`. That ran at 212931b.
It now fails with "ranks disagree on the order of their collectives", and the advice to choose the operands first and call from one line, which works.

## Cause

To see [a swap within a line](like-collectives-swapped.md), each call of such a line goes by its own words. The two calls with zeros are then one,
which meets now the total and now the count, as it would in a swap.

## Fix

A change of places was compared with the first meeting of one of its lines. It is now compared with the meeting of the same two lines, if there was one, so the total and the count each take their own turns.

Two other ways were rejected. Numbering like calls within a line would refuse `add(x) + add(x)` beside `add(zeros) + add(x)` instead. Going by the whole line
would miss a real swap on a rank whose operands are all zero.

## Cost

None.

## Tests

tests/cluster/cases_clusters.py: `ranks_may_take_turns_at_lines_with_two_collectives_each`.
