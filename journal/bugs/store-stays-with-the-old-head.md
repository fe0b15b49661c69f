# The store did not follow the cluster to its new head

Kind: promise. State: fixed.

Found by the outside check of 212931b.

## How it showed

A job that named only the first head recovered under the second, and could never save. A driver that
could still reach a head which was cut off from its machines stayed with it, and every load was
refused.

## Cause

The launcher, the store and the clean-up process each had a `Finder` of their own. A `Finder` asked
only its last head for as long as that answered.

## Fix

A mesh has one `Finder`, and the clean-up process is given the heads that it knows. Once a head has
lost over half its followers, the others are asked too, and listed nodes that have left it are given
a minute to choose a head.

## Cost

While a head lacks over half its followers, each operation on the store waits 2 s for any listed
head that is switched off.

## Tests

`tests/cluster/cases_heads.py`: `store_follows_the_cluster_to_its_next_head`,
`driver_leaves_a_head_that_has_lost_all_its_machines`.
