# An open mesh never learnt of hosts that were added to `--head`

Kind: promise. State: fixed.

Found by a tester of the operator's tools.

## How it showed

The nodes were restarted one at a time with a second head, and an open mesh recovered. When the first head was then lost
the rest re-formed, but the mesh gave up with "no cluster answers".

## Cause

`Finder` read a node's list of heads only when it had to search. While its last head answered, it ignored the list in that answer.

## Fix

It learns from that answer too, and in a search from every node's, not only the first.

## Cost

None.

## Tests

`tests/cluster/test_ray.py`: `test_a_driver_learns_of_a_head_that_is_listed_later`.
