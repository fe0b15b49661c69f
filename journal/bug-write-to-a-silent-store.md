# A write to an object store that had stopped answering took 103 s to raise

Kind: hang. State: partly fixed.

## How it showed

The mesh failed at 16 s, and the driver then cleared up in the same store.

## Cause

The driver's waits for a user's store had no deadline.

## Fix

Its requests to an object store have one of 20 s. After an error, it waits for clearing up only until that has made no
progress for 5 s. A write to a frozen file system still has no deadline: it waits for the thaw. No call to such a file
system can be cancelled, and a thread that was given up would go on publishing after its write had raised, so that was not tried.

## Cost

Litter may stay in a store that was silent.

## Tests

`tests/io/formats/cases_files.py`: `a_write_to_a_silent_object_store_raises_within_30_s`. `tests/io/cases_disks.py`:
`a_write_to_a_frozen_file_system_raises_within_30_s`, which is expected to fail.
