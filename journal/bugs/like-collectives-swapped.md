# A rank that swaps two like collectives gets a wrong answer

Kind: wrong. State: fixed.

Found by the outside check of 212931b.

## How it showed

One rank reduced its count before its sum, and the others after. The mean of hundreds was 2.9.

## Cause

Ranks compared a call's name, axis, dtype and shape, and not where it was made.

## Fix

Each call carries a digest of the names on each of the user's lines that led to it. `OrderCheck` fails the
mesh when a group of ranks comes to the line that its partners were at before, while those are elsewhere
again. Branches with lines of their own still work, and so does a root that passes among three or more ranks.

Two ranks that take turns as the root do change lines, and were at first refused. They are now allowed if the lines are
in one function, put the result in the same place or nowhere, and only one of them ever sends more than zeros, NaN or
infinities. A real swap passes for that only if it too meets all three.

Two such calls on one line, as in `total, count = add(x), add(n)`, at first passed in either order. Each now goes by its own words.
The two arms of `add(x) if is_red else add(y)` do not, as only one of them runs; ranks that took turns at those were at first refused.
On Python 3.13, a swap within a line still passed if one call was in a comprehension or came straight after a variable, as in `weight * comm.all_reduce(x)`. Its bytecode has the
comprehension's loop within the line, and joins two loads in one step. Both are now allowed for.

Calls that come from the very same lines, and differ only in their data, cannot be told apart by any check.

## Cost

A call's message has a few more bytes for each frame, and an operand that begins with a zero is searched for
another value. Two groups of ranks that take turns at two lines, and send data from both, look just like a swap. They are refused, with the remedy of calling from one line.
So are [two that take turns at lines with two collectives each](turns-at-two-collectives.md), though one line sends only zeros.

## Tests

`tests/cluster/cases_clusters.py`: `rank_that_swaps_two_like_collectives_is_refused`.
`tests/api/test_collective_order.py`.
