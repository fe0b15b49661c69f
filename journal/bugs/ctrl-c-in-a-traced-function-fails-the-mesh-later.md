# Ctrl c in a traced function fails the mesh later

Kind: crash. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

Ctrl-C stops a function that reads a file in C. The mesh seems ready, but a later write
through fsspec sticks, and the mesh fails 16 s after. So does a read over HTTP, or a function
that logs from a pool of threads.

P15: "Ctrl-C stops the work ... and the mesh is ready for the next line". P26.
It takes plain use: about one Ctrl-C in ten, while such a function runs under `resume=`, or by
reading, for a result that is not stored. The `local_map` here only tells when to stop trying.

Expected: the write returns. Got: `MeshError`, "has neither computed nor done I/O for 15 s".

Cause: worker/interrupts.py counts system/opens.py among the kernels, so `Cancelled` may be
raised within its `os.fork()`. That lands in the hook by which `logging` frees its lock after a
fork. Python ignores the exception, and the worker's other threads never get that lock again.

## The fix

A cancellation breaks into a trace only while that waits for its copy. So it can no longer land in the fork, in the copy, or between the fork and the promise to kill the copy.
Nor does it land where `logging` takes or frees a lock, which a function that logs or forks by itself could meet.

## Tests

`tests/driver/recovery/cases_recoveries.py`: `ctrl_c_in_a_traced_function_fails_the_mesh_later`.
