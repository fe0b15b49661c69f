# A Dask array that met one of ours was computed with no checks

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

`ours - obs`, for one of Dask's, gave a replaced store's counts with the old scale. It gathered 1.4 TiB into the script, and computed everything in a dry run.
`sk.asarray(obs)` did none of these. Operands and `apply_ufunc` called Dask's `compute` themselves.

Both ways hung if a task used one of our arrays, as Dask's threads waited for the lock that the operation held.
Neither noticed a dead worker until Dask had finished. And a move used threads though the script had chosen Dask's synchronous scheduler, so a reader that cannot bear them gave other records.

## Fix

All go through `api/at_once.py`, which checks the size and the files' versions. A task that uses a mesh on one of Dask's threads is refused, with advice. To compute the graph again on the caller's thread was tried, but a reader with a position then gave its next record.
Threads are used only if the script's own scheduler has them, and the mesh is watched meanwhile.
To hand its operations to the caller, as for a trial, was rejected: after Ctrl-C or another task's error, Dask's threads would wait for ever, and so would the script's exit.

At first each item of a list was computed by itself, so a shared task ran twice, and sparse weights were sized as if dense. A model tester's cases of both are in `tests/integrations/cases_dask_tasks.py`.

A thread that a task starts for itself does not have the context, and would still wait. So would those of a release of Dask that does not pass it on.
A dry run still computes Dask's arrays within lists, its dates, and one that is assigned to a part of ours.

## Under a client

A `Client` reads an operand's files out of our sight. So an operand whose graph holds a lazy array of zarr's or xarray's is refused there, with the advice to move it: `operand_from_a_replaced_store_is_refused_under_a_client`.
To refuse every operand would have failed those that read no file, for no gain. Tasks [may now use the mesh](../foreign-arrays-first.md).

## Cost

A Zarr array behind an operand is listed twice. A move under a `Client` whose workers have one thread each uses one. Neither was timed.
To compute operands in the script under a `Client` was tried, but they then lacked its workers' settings. So the client computes them, and its own reads are not seen.
As for any move from Dask, a file that is newer than the script, and was opened before any mesh, is refused.

## Tests

`tests/integrations/cases_dask_operands.py`.
