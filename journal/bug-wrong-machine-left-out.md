# Recovery leaves out the sound machines, and keeps the one that is cut off

Kind: promise. State: partly fixed.

## How it showed

One machine of seven lost its links to all the others. Six recoveries each threw out a sound one.

## Cause

The driver took the first rank that reported a cut, and suspected the far end.

## Fix

It suspects the machine that has a part in the most cut links. Of equals, it takes the one that had a part in
the most cuts that ended earlier starts. One link cannot tell which end is at fault, so the first such cut still
blames its far end, and may cost one sound machine.

Meshes that do not wait for links, under MPI or with `on_failure="raise"`, are as they were: the first rank to report
blames its far end. With `on_failure="raise"`, `recover()` left out the right one for each of four machines that were
cut off in turn. But if the faulty machine is always the first to wait, each try leaves out a sound one. MPI was not tried.

## Cost

None.

## Tests

tests/cluster/cases_clusters.py: `machine_that_no_other_can_reach_is_the_one_left_out`,
`machine_that_is_cut_off_from_its_one_partner_is_left_out`,
`recovery_by_hand_leaves_out_the_machine_that_no_other_can_reach`.
Expected to fail there: `recovery_by_hand_does_not_keep_the_machine_that_reports_each_cut`.
