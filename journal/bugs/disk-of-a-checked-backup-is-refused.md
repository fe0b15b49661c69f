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

## An attempt that failed

f56f3432 excused the disks if most of them were still where they had known each other. A model tester then lost a save to two disks that a move had left behind (`two_disks_of_the_copy_that_a_move_left_behind_are_refused`), so that was undone, with its tests.
