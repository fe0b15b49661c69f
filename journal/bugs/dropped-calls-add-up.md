# A save took minutes to fail if every server kept hanging up

Kind: hang. State: fixed.

Found by accident, [on 16 machines](../idle-cores-in-a-save.md#a-mistake) whose servers took every long record for damage. A switch that spoilt large packets would do the same.

## Cause

A client tries a dropped call again for 8 s or more, as a busy server may hang up. It then raised a connection's error, and the save went on to the next of 18 disks.
Only timeouts were counted towards giving up. It took 398 s.

## Fix

That error is now a timeout too. The save was not timed again with such servers.

## Tests

`tests/net/test_rpc.py`: `test_a_server_that_keeps_hanging_up_counts_as_a_silent_one`.
