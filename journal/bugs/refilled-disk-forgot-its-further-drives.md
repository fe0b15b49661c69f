# A first folder that was refilled under its server forgot the further drives

Kind: lost. State: fixed.

Found by a model tester.

## How it showed

The machines' first drives were replaced in turn while their servers ran, and `verify` passed after each. Restarted with only their first folders, the servers did without the others, and `verify` said LOST. The files were still there. 444eece does the same.

## Cause

A running server keeps its list of folders in memory. Only its start wrote `folders`, and the disk's name in `.node`.

## Fix

Before a server writes a roster where there is none, it puts back whichever of those two is missing. To do so at any other time would undo the deletion of `folders` by which an operator makes a disk forget.

## Tests

`tests/io/store/cases_moves_and_old_backups.py`: `server_whose_first_drive_was_replaced_as_it_ran_remembers_the_others`.
