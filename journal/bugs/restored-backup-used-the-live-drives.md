# Serving a restored backup deleted the live store's newer saves

Kind: lost. State: fixed.

Found by a tester of the operator's tools.

## How it showed

Three servers had two `--data` folders each. A cold backup was restored to other folders on the same machines, and served on another port. Within 10 s the live store
had lost 14 of a newer save's 64 chunks. 212931b does the same.

## Cause

A disk's first folder remembers the further ones by their paths, so the copy listed the live drives. Its repair found versions there that its own records lacked, took them for abandoned, and removed them.

## Fix

The list says which folder it was written in. A folder elsewhere does not use it, and a server that starts there keeps only what its command line gives.
If the original has gone, or an older release wrote the list, a move cannot be told from a copy. A drive that has chunks and is not on the command line is then refused, with what to do in either case.

## Cost

The file `folders` has one more line, which 212931b passes over. After an upgrade, or a move of the first folder, every drive must be named once.

## Tests

`tests/io/store/test_standalone.py`: `test_a_restored_backup_leaves_the_live_stores_further_drives_alone` and `test_a_drive_that_may_be_another_disks_must_be_named_once`.
