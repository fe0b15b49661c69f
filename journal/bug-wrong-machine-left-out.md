# Recovery leaves out the sound machines, and keeps the one that is cut off

Kind: promise. State: fixed.

## How it showed

One machine of seven lost its links to all the others. Six recoveries each threw out a sound one.

## Cause

The driver took the first rank that reported a cut, and suspected the far end.

## Fix

It suspects the machine that has a part in the most cut links. A single cut link does not say which end is faulty,
so its far end is blamed. Meshes that do not wait for links are as they were. With `on_failure="raise"`, `recover()`
left out the right one for each of four machines that were cut off in turn. MPI was not tried.

## Cost

None.

## Tests

tests/cluster/cases_clusters.py: `machine_that_no_other_can_reach_is_the_one_left_out`,
`recovery_by_hand_leaves_out_the_machine_that_no_other_can_reach`.
