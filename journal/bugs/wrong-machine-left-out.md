# Recovery leaves out the sound machines, and keeps the one that is cut off

Kind: promise. State: fixed.

Found by the outside check of 212931b.

## How it showed

One machine of seven lost its links to all the others. Six recoveries each threw out a sound one.

## Cause

The driver took the first rank that reported a cut, and suspected the far end.

## Fix

It suspects the machine that has a part in the most cut links. Of equals, it takes the one that had a part in
the most cuts that ended earlier starts. One link cannot tell which end is at fault, so the first such cut still
blames its far end, and may cost one sound machine.

On a mesh that does not wait for links, the same rule is applied to all the silent links of the first rank to report, and to those
that other ranks have begun to doubt. Before that, which machine was left out went by which rank was first.

A firewall that rejects looks like a worker that has died. A mesh that waits for links now takes calls that are refused for the whole
deadline for a cut, but no longer once the far kernel has taken one, as the peer may only be too busy to answer. On any other, a link that broke with no other cause makes a suspect of a machine that has had a part in one before.

## Cost

A report of a failure has one more field.

## Tests

tests/cluster/cases_clusters.py: `machine_that_no_other_can_reach_is_the_one_left_out`,
`machine_that_is_cut_off_from_its_one_partner_is_left_out`,
`recovery_by_hand_leaves_out_the_machine_that_no_other_can_reach`.
tests/cluster/test_blame.py and tests/net/test_doubts.py. In the first file, also `recovery_by_hand_does_not_keep_the_machine_that_reports_each_cut` and `machine_behind_a_firewall_that_rejects_is_left_out`.
