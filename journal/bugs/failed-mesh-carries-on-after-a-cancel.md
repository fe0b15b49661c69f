# A mesh says that it has failed, and then carries on without a recovery

Kind: promise. State: fixed.

Found by one of those who [checked the promises](../promise-checks.md).

## How it showed

A campaign with seed 4506 broke P22 at 479f4a4, in its lane `s3-2`. A driver with `on_failure="raise"` had Ctrl-C, and one of its
workers was killed at the same moment. `mesh.as_default()` raised the worker's death as a `MeshError`. The next read started new
workers and returned an array, though nobody had called `recover()`. The values were right. 212931b does the same.

## Cause

When a worker dies while a cancellation is under way, `Supervisor._settle` replaces the workers, and the mesh does not count as failed.
But the session keeps the worker's death as its `failure` until `Session.dismiss` has ended the workers.
An operation never sees that, because it takes the program's lock and settles first. `Mesh.__enter__` does neither before it
calls `Program.check`. In the campaign it came while the background thread was in `dismiss`.

## Fix

`__enter__` leaves the question to the first operation while a cancellation is unsettled. To settle there would make it wait for
other threads. The other callers that hold no lock check only a mesh that is closed.

## Cost

None.

## Tests

`tests/history/cases_failed_mesh.py`: `mesh_that_has_said_it_failed_returns_no_array`.
