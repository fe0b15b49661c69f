# A worker that dumps core, or sticks while idle, counts as alive

Kind: hang. State: fixed.

Found by the outside check of 212931b.

## How it showed

A crash was reported only once its core had been written. A worker that stuck between batches was reported 21
s after the last other rank had finished.

## Cause

The agent took the kernel's time on the dump for the worker's own, and took idleness for life.

## Fix

Dumping core counts as silence, so a dump gets the mesh's deadline to finish. Idleness counts as life only if
the worker has begun every batch that it has been sent.

## Cost

A core dump that takes longer than the deadline is cut short.

## Tests

tests/driver/recovery/cases_hangs.py: `crash_is_not_noticed_while_core_is_dumped`,
`worker_that_sticks_between_batches_is_taken_for_idle`.
