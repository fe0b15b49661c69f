# A disk of a backup that was only checked stops the store

Kind: promise. State: fixed.

Found by a model tester.

## How it showed

A backup was served once, for `verify`. The store went on, and was later given one of the backup's disks. Every load was refused, which 444eece does not do.

## Cause

The seats cannot tell that from [a disk that a move left behind](disk-that-a-move-left-behind.md), with the two sides exchanged. That check stays, as it ended a loss.

## Fix

The seats cannot, but where the disks are now can. A disk was not left behind if it, and most of the voters that answer, are still where it knew them.
The backup's disk is still refused if it brings a change.

## Cost

If the backup's disk is served where it lies, and only one other voter answers, the two sides look alike, and are still refused.

## Tests

`tests/io/store/cases_restored_disks.py`: `store_takes_a_disk_from_a_backup_that_was_only_checked`.
`test_a_disk_of_a_backup_that_was_only_served_is_brought_up_to_date` and the model checker's `moved_and_copied` have no race, so the case is no longer tried twelve times.
