# Cancel stops only one of the threads that wait

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

Three threads wait for reads. `mesh.cancel()` ends one. The next then starts its cancelled
work again, and `cancel()` itself waits for that.

P86: "After a cancel, a waiting thread gets `CancelledError`". P15: "queued work included".
`Mesh.cancel`: "return when the workers have stopped".
It takes plain use: a pool of threads that read.

Expected: three `CancelledError`s, at once. Got: one, and the other two reads run to their ends.

Cause: api/calls.py `operation` waits for the mesh's lock without noting that a cancellation has
come meanwhile. `Program.begin` settles it, and goes on.

## Fix

The user's cancellations are counted. A call notes the count before it waits for the lock, and is cancelled if that has grown by the time it begins. The library's own, as for a silent disk, do not count.

## Cost

None.

## Tests

`tests/driver/recovery/cases_recoveries.py`: `cancel_stops_only_one_of_the_threads_that_wait`.
Also `cancel_ends_a_copy_that_waits_for_another_mesh`.
