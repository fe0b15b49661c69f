# A drive that was given to another store was still cleared by the first

Kind: lost. State: fixed.

Found by a tester of the operator's tools.

## How it showed

A further drive was emptied, taken off a server's command line, and given to another store's server. Within seconds the first store's repair
had removed all 32 chunks of a save in the second. 212931b does the same.

## Cause

A disk's first folder remembers its further ones. Only those on the command line were locked and checked, and nothing in a drive said whose it was.

## Fix

A further drive's file `folders` names its first folder. A disk passes over a drive that names another, has records, or has a disk's name of its own,
and looks each time, as it may be running when the drive is given away. A server that starts locks the drives that it remembers,
and forgets with a warning those that have become another's. Giving a drive as a further `--data` makes it this disk's,
but is refused if it has chunks of another disk that still lists it, unless this one is a copy of that.

## Cost

One small file on each further drive, which earlier releases pass over, and which is read for each request about chunks.
A server of 212931b does not write it, so a further drive of such a server is known for another's only while that runs.

## Tests

`tests/io/store/test_standalone.py`: `test_a_drive_that_is_given_to_another_disk_is_left_to_it` and `test_a_remembered_drive_is_refused_to_another_server`.
