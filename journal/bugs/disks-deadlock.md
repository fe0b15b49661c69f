# Disks that copied from one another hung the store

Kind: hang. State: fixed.

Found by the outside check of 212931b.

## How it showed

With many repairs or saves making copies at once, every call to the store waited for ever.

## Cause

All of a server's threads were in `fetch`, each waiting for a `get` that was queued behind the other
server's.

## Fix

Calls that call another server have a pool of their own.

## Cost

Up to 32 more threads in a server.

## Tests

`tests/io/store/cases_store.py`: `disks_that_copy_from_one_another_do_not_deadlock`.
