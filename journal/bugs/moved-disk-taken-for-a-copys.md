# A disk that had only been moved was taken for a copy's

Kind: promise. State: fixed.

Found by a model tester.

## How it showed

One disk of three had missed a save, one had been moved to a larger drive, and the third was away. The whole store was refused.

## Cause

[The check for copies](disk-of-a-copy-brought-its-changes.md) asked whether a disk had moved, but not from where.

## Fix

A disk is the store's own if it was last written to where an unmoved one is: under the same path, but for the disks' names.

## Cost

If the machines have unlike paths, such a disk is still refused until the absent one returns, or somebody does as the error says.

## Tests

- `tests/io/store/cases_moves_and_copies.py`: `disk_that_was_moved_to_another_folder_stands_in_for_an_absent_one`
