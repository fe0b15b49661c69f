# A save that failed for want of inodes took the one that was put by

Kind: promise. State: fixed.

Found by a tester of the fixes to drives, cuts and damaged records.

## How it showed

With no inodes left, one save under a new name failed, and from then on so did `skerry store rm`.

## Cause

The new name's entry was written with [what had been put by](no-removal-without-inodes.md), and kept its inode.

## Fix

A record that is new is written only once `ballast.spare` is there.

## Cost

One more `lstat` for each record that is written.

## Tests

`tests/io/store/test_pins.py`: `test_saves_can_be_removed_from_a_disk_that_is_out_of_inodes`.
