# A pin that was copied failed a backup's check

Kind: promise. State: fixed.

Found by a model tester.

## How it showed

A job saved over what it had loaded while `rsync` ran. The backup had its pin, and part of the old version. However often `rsync` was repeated, `verify` called that version LOST, for as long as the job lived. 444eece passed.

## Cause

The pin counted as that of a reader of the backup.

## Fix

In a copy of a folder that has kept its files' dates, a disk says which pins came with it and have not been renewed there. An incomplete old version that has only such pins is not reported.
They still keep their versions, since the store may have been moved under a reader who is asleep. The cost is that damage to that reader's old version goes unreported until it wakes.

A model tester of the fix found that after `chmod -R` the store's own pins passed for copies. So a pin now goes by its birth, and by its time of change only where the file system gives none: `verify_tells_of_a_live_readers_loss_after_a_chmod`.

## Tests

`tests/io/store/cases_backups.py`: `backup_passes_its_check_once_both_lines_are_repeated`.
