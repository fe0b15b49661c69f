# Recovery leaves out the sound machines, and keeps the one that is cut off

Kind: promise. State: partly fixed.

## How it showed

One machine of seven lost its links to all the others. Six recoveries each threw out a sound one.

## Cause

The driver took the first rank that reported a cut, and suspected the far end.

## Fix

It suspects the machine that has a part in the most cut links. It does not yet count those of earlier starts,
so a single link still blames its far end. Meshes that do not wait for links, under MPI or with
`on_failure="raise"`, are as they were.

## Cost

None.

## Tests

tests/cluster/cases_clusters.py: `machine_that_no_other_can_reach_is_the_one_left_out`.
