# An old store that lost its rosters during its first repair could not be salvaged

Kind: crash. State: fixed.

Found by a rare failure of `test_a_joined_store_that_has_lost_every_roster_keeps_both_saves`, in which the servers' own repair runs while the rosters are removed.
The folders that it left had the store's identity in all five records on two disks, and in none on the third.

## Cause

Records of format 1 gain the identity disk by disk. A salvage grouped disks by their identity, and those with none by their records' stamps.
So a disk that had yet to gain it was taken for another store's, and `repair` refused for good. Nothing was lost, but nothing loaded until a folder was copied by hand.
A disk that was away during the first repair would have led to the same.

## Fix

A disk with no identity has that of a disk whose records all have the same stamps. Those were taken for one store before either had an identity, so no new pair is joined.

## Test

`tests/io/store/test_old_stores.py::test_it_outlives_every_roster_though_only_some_disks_have_the_identity_yet`. The test that found it is unchanged.
