# Cancel stops only one of the threads that wait

Kind: promise. State: open.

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

## What has been tried

No fix is in the library.

## Tests

`tests/driver/recovery/cases_recoveries.py`: `cancel_stops_only_one_of_the_threads_that_wait`.
