# A rank that swaps two like collectives gets a wrong answer

Kind: wrong. State: fixed.

## How it showed

One rank reduced its count before its sum, and the others after. The mean of hundreds was 2.9.

## Cause

Ranks compared a call's name, axis, dtype and shape, and not where it was made.

## Fix

Each call carries a digest of the names on each of the user's lines that led to it. `OrderCheck` fails the
mesh when a group of ranks comes to the line that its partners were at before, while those are elsewhere
again. Branches with lines of their own still work, and so does a root that passes among three or more ranks.

Calls that come from the very same lines, and differ only in their data, cannot be told apart by any check.

## Cost

A call's message has four more bytes or so for each frame. Two groups of ranks that take turns at two lines on
purpose look just like a swap, and are now refused, with the remedy of calling from one line.

## Tests

`tests/cluster/cases_clusters.py`: `rank_that_swaps_two_like_collectives_is_refused`.
`tests/api/test_collective_order.py`.
