# A salvage took an old record for the latest, and deleted the later save

Kind: lost. State: partly fixed.

Found by [a reading of the salvage](reading-stamps-and-lists.md).

## How it showed

One of three voters missed a save. On the other two, that name's record was damaged along with the roster. `skerry store repair` succeeded, the name loaded its old value, and the later save's chunks were deleted.

The same happened with no damage, on five `disks://` servers. Those two voters' drives were not mounted, and two former voters still had old records. With the drives back, the store was refused as two stores.

e7555b1 refuses both repairs and keeps the chunks.

## Cause

A salvage counts the disks that have any record. It does not count the copies of each, nor ask whether those disks voted. [Giving up the last roster](bug-most-rosters-purged.md) brought stores to it that had been refused.

## Fix

The last roster is given up only if each name has an entry on as many of its voters as a read needs.
With no roster at all, a salvage is refused while a name has chunks above its record, and a disk that may have voted lacks that record.

## Cost

Such a store is refused, as it was before there were salvages, until the drives or the records are back. The chunks may be those of a save that never returned, and the error says which folder to delete.

## What is left

A disk with chunks and no records is taken to have had no vote. So if every roster is lost, and the voters that took a save have lost all their records, former voters' old records are trusted.
On five servers, the repair then deleted that save and gave the earlier one. e7555b1 refuses. Counting such disks too should stop it, but would refuse any larger store that has an abandoned save. That was not tried.

A record that is restored from before the save has it deleted too. The error advised any backup, and now asks for one made after that save.

## Tests

`tests/io/store/test_joining.py`: `test_the_last_roster_stays_if_a_record_has_gone_with_the_others`.
`tests/io/store/cases_rosters_and_order.py`: `repair_does_not_take_former_voters_for_those_that_are_not_mounted`.
In the same file: `salvage_keeps_a_save_whose_records_are_damaged`.

Expected to fail, in the same file: `salvage_keeps_a_save_whose_voters_have_only_their_chunks_left`.
