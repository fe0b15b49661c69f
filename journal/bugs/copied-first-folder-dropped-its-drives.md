# A first folder that was copied to a new drive dropped its further drives without a word

Kind: promise. State: fixed.

Found by a tester of the fixes to the store, to cancelling and to comparisons.

## How it showed

Each server's first folder was copied to a larger drive, and served with that `--data` alone. Loads failed, and `verify` called every save `LOST`, for which the documents advise `rm --force`. Naming the drives brought all back.

## Cause

[The fix for restored backups](restored-backup-used-the-live-drives.md) took a folder for a backup whenever its original was still there.

## Fix

A copy that is given fewer further drives than it lists is refused, as a moved one is, with what to do in either case.

## Cost

To restore a backup on fewer drives, its file `folders` must be deleted first.

## Tests

`tests/io/store/test_standalone.py`: `test_a_drive_that_may_be_another_disks_must_be_named_once`.
