# A salvage took an old record for the latest, and deleted the later save

Kind: lost. State: fixed.

Found by [a reading of the salvage](../readings/stamps-and-lists.md).

## How it showed

One of three voters missed a save. On the other two, that name's record was damaged along with the roster. `skerry store repair` succeeded, the name loaded its old value, and the later save's chunks were deleted.

The same happened with no damage, on five `disks://` servers. Those two voters' drives were not mounted, and two former voters still had old records. With the drives back, the store was refused as two stores.

e7555b1 refuses both repairs and keeps the chunks.

## Cause

A salvage counts the disks that have any record. It does not count the copies of each, nor ask whether those disks voted. [Giving up the last roster](most-rosters-purged.md) brought stores to it that had been refused.

## Fix

The last roster is given up only if each name has an entry on as many of its voters as a read needs.
With no roster at all, a salvage is refused while a name has chunks above its record.
At first it was refused only if a disk that may have voted lacked that record. [A reader](../readings/last-fixes-to-records.md) lost the save all the same, with former voters' records and with an old backup.

## Cost

Such a store is refused, as it was before there were salvages, until the drives or the records are back. The chunks may be those of a save that never returned, and the error says which folder to delete.

## Tests

`tests/io/store/test_joining.py`: `test_the_last_roster_stays_if_a_record_has_gone_with_the_others`.
`tests/io/store/cases_memberships_and_order.py`: `repair_does_not_take_former_voters_for_those_that_are_not_mounted`.
In the same file: `salvage_keeps_a_save_whose_records_are_damaged` and `salvage_keeps_a_save_whose_voters_have_only_their_chunks_left`.
