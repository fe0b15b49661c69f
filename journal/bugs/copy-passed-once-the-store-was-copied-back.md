# A copy's disk passed for the store's once the store had been copied back

Kind: lost. State: fixed.

Found by a model tester, who was checking [the fix for restored disks](restored-disk-stopped-a-majority.md), which brought it in.

## How it showed

A backup was tried out under the store's own paths, and a name was removed in it. The store was copied back, and took a save without one disk. The backup's disk then stood in for that one. The removal spread, the save was deleted, and repair exited with 0.

## Cause

The store's disks had become other folders since they last met the missing one, so they were judged by their paths, which are the copy's too.

## Fix

A disk is judged by paths only if the witness met it from the folder by which the disk knows that witness. If both were strange folders to it, the two that met were a copy's.

## Cost

If a disk is restored from a backup that is older than the witness's own change of folder, the two can again be refused until a third is back. A model tester has since [shown that](disk-restored-after-its-store-is-refused.md).

## Tests

`tests/io/store/cases_copies_left_behind.py`: `disk_of_a_copy_is_refused_by_a_store_that_was_copied_back_without_it`.
