# A disk from before a move stops the store, outside its newest folder

Kind: promise. State: open.

Found by a model tester.

## How it showed

A store was backed up and moved. One disk was then restored to its first path, and every load was refused, which 444eece does not do.

## Cause

The seats and places are just those of [a used backup beside one of the store's own disks](backup-served-beside-the-store.md), with the names of the two sides exchanged.

## Fix

None seems possible without bringing that loss back.

## Tests

`tests/tools/cli/cases_scripts_and_disks.py`: `moved_store_takes_a_disk_from_a_backup_that_was_never_served`.
