# Nothing could be removed from a full XFS disk

Kind: promise. State: fixed.

Found by a model tester.

## How it showed

`skerry store rm` failed with "No space left on device" at every try.

## Cause

XFS makes a folder only if it has room for the worst case, which is more than the 64 KiB that a disk put by.

## Fix

On XFS a disk puts by 4 MiB.

## Cost

That room, and one `statfs` for each write of a record.

## Tests

`tests/io/store/cases_file_systems.py`: `save_can_be_removed_from_a_full_xfs_disk`. It is skipped where `mkfs.xfs` is missing.
