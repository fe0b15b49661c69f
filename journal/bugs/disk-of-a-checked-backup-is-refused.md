# A disk of a backup that was only checked stops the store

Kind: promise. State: open.

Found by a model tester.

## How it showed

A backup was served once, for `verify`. The store went on, and was later given one of the backup's disks. Every load was refused, which 444eece does not do.

## Cause

The seats cannot tell that from [a disk that a move left behind](disk-that-a-move-left-behind.md), with the two sides exchanged. That check stays, as it ended a loss.

## What a fix needs

None was tried. The error named the store's own disks as the strangers, and now says that either side may be.

## Tests

`tests/io/store/cases_restored_disks.py`: `store_takes_a_disk_from_a_backup_that_was_only_checked`.
