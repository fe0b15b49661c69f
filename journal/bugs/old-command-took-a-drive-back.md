# A server's old command took back a drive that another store was using

Kind: lost. State: fixed.

Found by a tester of the fixes to drives, cuts and damaged records.

## How it showed

Further drives were emptied and [given to another store](drive-given-to-another-store.md). While that was stopped, the first store's servers were started with their old commands.
Three of the other's four saves were then LOST. e7555b1 does the same.

## Cause

A drive that the disk still listed was not checked, so that a copy of a first folder can take over from its original.

## Fix

It is refused as any other is, if the list is this folder's own and the drive's disk has another name. The warning about a drive that is forgotten now says how to undo that.

## Cost

Two disks that were given the same name are still taken for an original and its copy.

## Tests

`tests/io/store/test_standalone.py`: `test_an_old_command_does_not_take_back_a_drive_that_was_given_away`.
