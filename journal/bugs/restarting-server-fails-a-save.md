# A save failed at once if a server that it needed was being restarted

Kind: promise. State: fixed.

Found by a tester of the operator's tools.

## How it showed

One of a store's two servers was away for 3 s, as it is when a machine is added. `save` raised "two copies need two machines' disks", where a pause of that length is waited out. 212931b does the same.

## Cause

Only a timeout counted as a disk that might come back. A refused connection was given half a second.

## Fix

An operation that a job depends on, and that cannot do without the server, tries until that has refused connections for the mesh's `deadline`.

## Cost

If the server stays away, the error comes after the deadline and not at once.

## Tests

`tests/io/store/test_standalone.py`: `test_a_save_waits_for_servers_that_are_being_restarted`.
