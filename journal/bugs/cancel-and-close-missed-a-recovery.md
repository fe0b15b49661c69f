# `cancel()` does not end a queue, nor `close()` a replay

Kind: hang. State: fixed.

Found by the outside check of 212931b.

## How it showed

A released mesh was queueing, and `cancel()` blocked until its job started. `close()` returned while new
workers ran on through the whole replay.

## Cause

Both spoke only to a session that existed already, and `close` only to the one that had been lost.

## Fix

A launcher asks every second whether its start has been cancelled or the mesh closed. A recovery that is
cancelled keeps the machines that it has. `close` also ends the session that is replaying.

## Cost

None.

## Tests

tests/driver/recovery/cases_hangs.py: `close_does_not_end_a_replay`. tests/cluster/cases_clusters.py:
`cancel_ends_a_wait_in_the_queue`.
