# A mesh never gives way again after one refusal

Kind: crash. State: fixed.

Found by the outside check of 212931b.

## How it showed

A live array did not fit when the lease ran out. The mesh kept its workers from then on, and would not have
checkpointed before a time limit.

## Cause

The mesh's own thread survived only `MeshError` and cancellations.

## Fix

Each of its chores outlives any error, logs it once, and is tried again after 2 s. A read of the array still
raises the refusal.

## Cost

None.

## Tests

tests/driver/recovery/cases_hangs.py: `refusal_ends_the_thread_that_watches_the_lease`.
