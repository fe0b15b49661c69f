# A write with `compute=False` goes on after `compute()` has raised

Kind: lost. State: fixed.

Found by one of those who [checked the promises](../promise-checks.md).

## How it showed

In [a check of the promises](../promise-checks.md) (seed 6016), a time limit's handler raised in `compute()`. The blank NetCDF template stayed, and the file that it had
replaced did not come back. In a Zarr store, the write lands later, over values for which another write has since returned. 8863be6 does both.

## Cause

Dask runs the write on a thread of its pool. A signal's handler unwinds only the main thread, which was waiting for that one, so nothing tells the write to stop.

## Fix

`api/adapters/dask_graph.py`. The write is not a task but a node of data, for which Dask's local schedulers ask on the thread that called `compute()`.
So a signal stops it as it does any other write. Two tasks depend on the node, which keeps Dask from fusing it into one of them.
If it fails, the NetCDF templates of the same graph that are still unfilled give way to their old files.

The first fix was a global callback before each task. Dask hides those while another thread is computing, and when it is given `callbacks=`, and a fused task hid the write from it.

The node needs Dask 2025.1. With an older one, every delayed write failed to import it. There the write was at first a task again, which a signal did not stop.
Now that task only hands the write to the thread that called `compute()`, through the queue on which that thread waits for its tasks (`older_dask.py`).
If `compute()` has ended, nobody reads the queue, and nothing is written. This leans on the names within `dask.local.get_async`, which in those versions can no longer change.
The cases were also run with the real Dask 2024.2.0, 2024.8.0 and 2024.12.1.

## Cost

Delayed writes of one graph are made one after another, and before its tasks, so a progress bar stands at nought meanwhile.

## Tests

`tests/history/cases_delayed_writes.py`: `delayed_write_does_not_go_on_once_a_timeout_has_been_raised`, `delayed_netcdf_write_that_times_out_brings_the_old_file_back`,
`delayed_write_does_not_go_on_beside_another_threads_dask_work`. `tests/io/formats/test_leftovers.py`: `test_a_delayed_write_is_made_where_a_signal_can_stop_it`, `test_a_delayed_write_works_with_an_older_dask`.
`delayed_write_does_not_go_on_with_an_older_dask` hides the newer module.
