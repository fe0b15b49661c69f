# Nothing could be removed from a store that had run out of inodes

Kind: promise. State: fixed.

Found by a tester of the operator's tools.

## How it showed

On a file system with no inodes left, as under a quota of files, `skerry store rm` failed. 212931b does the same.

## Cause

The ballast was one file, and a commit makes two entries: the folder of its turn, and the record's draft.

## Fix

An empty file, `ballast.spare`, is put by with the ballast and given up with it.

## Cost

One more file on each disk. An older store gets it at its next commit.

## Tests

`tests/io/store/test_pins.py`: `test_saves_can_be_removed_from_a_disk_that_is_out_of_inodes`.
