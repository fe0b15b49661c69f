# Foreign arrays are read before the mesh's lock is taken

## The problem

An operation converted its operands while it held the mesh's lock. h5py then waited for its own lock, and Dask for its threads, and either could be waiting for the mesh.
Some 80 lines guessed at such a deadlock from a client's idle threads. They missed one kind, and failed an unrelated job.

## Options

| Option | Outcome |
|---|---|
| Guess better | A thread that a task starts cannot be told from one of the script's |
| Let go of the lock in the middle of an operation | Not built. Another thread would meet its half-made state |
| Raise at the first foreign array, read it, and run the operation again | Not built. A trial of the user's function would run twice |
| Read foreign arrays among the arguments first | Chosen |

## The design

`@operation` reads every argument that has `__array__` and is not known to be in memory. The few operations that take sources, targets or a function's own arguments say so with `reads=`.
`asarray` moves a Dask array first, so that it keeps its chunks, which the study's prototype lost. A dry run leaves Dask's arrays alone.
A Dask array that is still met under the lock, as inside a function on trial, is computed on the caller's thread.

## What failed

The first version read `out=zarr_array` too. The result then went into the copy, and was lost in silence, in 15 of 20 calls that were tried. The copies are now read-only, so such a write raises.
So `put`, `putmask` and `place` no longer write to a Zarr array, as NumPy's do not.

It also took h5py's datasets for xarray's arrays, as they have `dims`, and so left them unread. The case of the loop still hung, which showed only when the `long` tests were run.

## What is left

A write to an h5py dataset by `dask.array.store` still takes h5py's lock while it holds the mesh's.
