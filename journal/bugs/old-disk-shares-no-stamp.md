# A disk from well before a salvage is taken for another store's

Kind: promise. State: fixed.

Found by the author of [the fix for other old disks](salvage-cannot-tell-whose-disks.md).

## How it shows

A disk was copied, every name on it was saved over, and then every roster was lost and made again. With the copy put back, a store of stand-in disks refused every load.

By the code, `disks://` does the same. A cluster joins the disk as a stranger, so its old saves come back as `skerry-kept/…`, or under a name that has since been removed. No save is lost.

## Cause

The disk has no stamp in common with the others, and the store's identity went with its rosters.

## What a fix needs

Shared stamps were tried, and mend every disk that has one. The disks that a record names as its homes are no evidence, as stand-in disks have the same names in every store.
Such a disk holds just what a stranger with earlier saves would hold, and to guess would delete the stranger's saves. The store's identity would have to be written in each record, which changes the format.

Delete `records/roster` on such a disk before it is started.

## Tests

Expected to fail, in `tests/io/store/cases_memberships_and_order.py`: `salvaged_store_loads_though_one_disk_has_missed_every_last_save`.

## How it was closed

Entries have the identity, and a salvage keeps it. See [store-identity.md](../store-identity.md). The cases above are no longer expected to fail.
