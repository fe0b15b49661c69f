# A clock that was two minutes fast cleared running saves away

Kind: promise. State: fixed.

Found by the outside check of 212931b.

## How it showed

Every long save to a bucket failed, as the mesh's own repair took it for abandoned.

## Cause

A lease's age was the driver's time less the bucket's.

## Fix

Before an unusual age of a lease or a pin is believed, the disk writes an empty file, and takes that
file's age from it.

## Cost

One file, `.skerry-clock`, and a write of it in each listing that meets an old lease or pin.

## Tests

`tests/io/store/cases_store.py`: `running_save_is_not_cleared_away_by_a_clock_that_is_fast`.
