# Repair removed a copy before the new one had been read back

Kind: lost. State: fixed.

Found by a model tester, as a lead from reading `Spread.append`. Another model showed it on real servers.

## How it showed, and why

Both copies of a large file were damaged, in different pieces, so the save could still be loaded. One machine also had a drive that could not be read.
Repair put the mended file on that drive, and removed the damaged copy from the sound one before the read-back failed. The save could then not be loaded.

## Fix

A copy on another drive is removed only after the new file has been read back. [A large file also goes round such a drive](large-file-did-not-go-round-a-bad-drive.md) now.

## Cost

The same calls are made in another order. No other model has tested the fix.

## Test

`tests/io/store/cases_read_back.py`: `damaged_copy_stays_until_the_one_that_replaces_it_has_been_read_back`.
