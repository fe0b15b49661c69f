# A write to an object store that had stopped answering took 103 s to raise

Kind: hang. State: fixed.

## How it showed

The mesh failed at 16 s, and the driver then cleared up in the same store.

## Cause

The driver's waits for a user's store had no deadline.

## Fix

Its requests to an object store have one of 20 s. After an error, it waits for clearing up only until that has made no
progress for 5 s. Publishing on a frozen file system still has no deadline.

## Cost

Litter may stay in a store that was silent.

## Tests

`tests/io/formats/cases_files.py`: `a_write_to_a_silent_object_store_raises_within_30_s`.
