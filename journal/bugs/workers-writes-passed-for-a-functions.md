# A worker's own writes passed for its function's

Kind: promise. State: fixed.

Found by one run of the test suite under load, before any release had it.

## How it showed, and why

`map_blocks(f).to_zarr(out)` was sometimes refused, as if `f` had read `out`.
A worker writes each block while it computes the next. The watcher passes over the worker's own threads, but scalars, empty chunks, cut chunks and filters are written through zarr's loop. A function may use that loop too, so its calls count.

## The options

| Option | Outcome |
|---|---|
| Pass over zarr's threads | A function that reads a Zarr store would go unwatched |
| Pass over the target's paths | Those writes use `/proc/self/fd`, and a function may really read the old target |
| Give the worker a loop of its own | A store may keep its connections on zarr's, and Icechunk has native threads |
| Wait for all writes before each block | It would end the overlap for plain files and buckets too |
| **Take turns at the libraries' threads** | Only those writes wait. This was not timed |

A connection that the worker opens to read ahead from a bucket can still pass for the function's. That can only cause a refusal, where a result is read again in other pieces. It is from reading, and was not run.

## Tests

`tests/shipping/test_writes_behind.py`.
