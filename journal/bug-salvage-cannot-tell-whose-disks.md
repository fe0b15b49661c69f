# A salvaged store takes another's disk for its own, and its own old disk for another's

Kind: lost. State: open.

Found by a tester of the order of saves and of lost rosters.

## How it shows

Every roster was lost, and `skerry store repair` [founded the store again](bug-purged-roster.md). One disk was then put back from a copy that still had its roster.
A cluster joined the two: names that had been removed loaded again, and a replaced version came back as `skerry-kept/…`. No save was lost.
On `disks://` and stand-in disks, every load and repair is refused while that disk is there. With no salvage, it is simply brought up to date.

And if one of the disks that have no roster is another store's, the salvage merges its records. Of a name that both had, the earlier save was deleted, and the repair exited with 0. At e7555b1 the repair is refused.

## Cause

The store's identity went with its rosters, so the old roster seems to be another store's, and a stranger that has none seems to belong. In a join, a removal in one store hides no save of the other.

## What a fix needs

None was tried. Nothing on the disks tells the salvaged store's past from a real stranger, whose saves must be kept. The identity would have to be written in each record too.
Until then, take strangers away before the repair, and afterwards delete `records/roster` on an old disk before it is started.

## Tests

Expected to fail, in `tests/io/store/cases_rosters_and_order.py`: `salvage_keeps_a_save_beside_another_stores_disk`, `salvaged_store_loads_though_one_disk_is_out_of_date` and `removed_name_stays_away_from_a_salvaged_cluster_with_a_disk_out_of_date`.
