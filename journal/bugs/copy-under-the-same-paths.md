# A copy that was used under the store's own paths passed for the store

Kind: lost. State: fixed.

Found by a model developer, who wrote it down as a limit.

## How it showed

A backup was tried out in the store's place, and a name was removed in it. The store came back and took a save. When one of the backup's disks then met the store's, the removal spread.

## Cause

A disk's place was a hash of its path, and that was the same for both.

## Fix

A place now also has the folder's inode and time of birth, which no copy of the files has. Unlike [a random mark for each start](left-behind-disk-met-one-that-stayed.md), that costs a restart nothing.

The first idea was to use the new places for every ground of suspicion. The model checker showed that this refuses a sound store: a restored disk is a new folder, so it would be a witness against all the others, and they have later records.
So the folder counts for only one ground, which accuses a disk of not being the one that a witness last met. A restored disk may be accused so, but has no record that the others lack. The model checker has both scenarios.

## Cost

After the upgrade each voter notes its place once more. At first [a restored disk could stop a sound majority](restored-disk-stopped-a-majority.md).
A script of an earlier release compares whole places, so it may be refused between a restore and the next repair.

## What is left

An image of a whole drive has the same inodes, and FUSE, SMB and overlays have no lasting ones. The store's disks also look like restored ones if they have taken no change since the copy, or if some of the copy's were never started.

## Tests

- `tests/io/store/cases_copies_left_behind.py`: `disk_of_a_copy_that_was_used_under_the_same_paths_is_refused`.
- `tests/io/store/test_protocol_model.py`: `test_a_copy_under_the_same_paths_is_told_from_the_store_and_a_restored_disk_is_not`.
