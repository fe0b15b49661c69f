# A salvaged store takes another's disk for its own, and its own old disk for another's

Kind: lost. State: fixed.

Found by a tester of the order of saves and of lost rosters.

## How it showed

Every roster was lost, and `skerry store repair` [founded the store again](purged-roster.md). One disk was then put back from a copy that still had its roster.
A cluster joined the two: names that had been removed loaded again, and a replaced version came back as `skerry-kept/…`. No save was lost.
On `disks://` and stand-in disks, every load and repair is refused while that disk is there. With no salvage, it is simply brought up to date.

And if one of the disks that have no roster is another store's, the salvage merges its records. Of a name that both had, the earlier save was deleted, and the repair exited with 0. At e7555b1 the repair is refused.

## Cause

The store's identity went with its rosters, so the old roster seems to be another store's, and a stranger that has none seems to belong. In a join, a removal in one store hides no save of the other.

## Fix

A stamp comes from a clock that counts nanoseconds. So two disks that know the same stamp of a name, from a record or from a folder of chunks, have been in one store (`protocol/salvaging.py`).
A removal also shows the stamp of the save that it removed.

Before it writes anything, a salvage groups the disks by the stamps that they share. If there are several groups, it refuses and names them.

A disk whose roster is from before a salvage gives that roster up, and is then refilled as an empty one is. That needs three things: it shares a stamp with the salvaged store, none of its records is newer,
and too few of its own store's voters are there to commit. Any other disk is still a stranger, whose saves are kept. A salvage lists each save as `inherited`, as a join does, so the stamp is known after the name is saved over.

## Cost

Disks have two new methods, `contents` and `resign`. No format has changed. A salvage, or a join with a salvaged store, is refused until every server has been upgraded.

A salvage is now refused if one of the store's own disks has missed the last save of every name, since a stranger looks the same. The message says how to go on.
Such a disk [is also taken for a stranger after a salvage](old-disk-shares-no-stamp.md).

A copy of a store has its stamps, so a salvage does not tell their disks apart. Nor do their rosters.

## Tests

`tests/io/store/test_joining.py`: the tests of a salvage. `test_a_salvage_brings_the_newest_record_to_a_disk_that_missed_it` now saves a second name, which all three disks have.
Its earlier setting is in `test_a_salvage_takes_a_disk_that_missed_everything_once_it_is_given_records`.
`tests/io/store/test_protocol_model.py`: the four scenarios of a salvage.
`tests/io/store/cases_memberships_and_order.py`: `salvage_keeps_a_save_beside_another_stores_disk`, `salvaged_store_loads_though_one_disk_is_out_of_date` and `removed_name_stays_away_from_a_salvaged_cluster_with_a_disk_out_of_date`.
