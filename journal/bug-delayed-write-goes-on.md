# A write with `compute=False` goes on after `compute()` has raised

Kind: lost. State: partly fixed.

## How it showed

In [a check of the promises](promise-checks.md) (seed 6016), a time limit's handler raised in `compute()`. The blank NetCDF template stayed, and the file that it had
replaced did not come back. In a Zarr store, the write lands later, over values for which another write has since returned. 8863be6 does both.

## Cause

Dask runs the write on a thread of its pool. A signal's handler unwinds only the main thread, which was waiting for that one, so nothing tells the write to stop.

## Fix

Dask's local schedulers call a hook before each task, on the thread that called `compute()`. The write is made there, so a signal stops it as it does any other write.
If it fails, the NetCDF templates of the same graph that are still unfilled give way to their old files. Dask hides its hooks while another thread is computing, and the write is then made on the pool, as before.
So it is with `compute(callbacks=...)`, and if `optimization.fuse.delayed` joins the write to another task. In all three it still lands later.

## Cost

Delayed writes of one graph are made one after another. Once a script has made one, each of its Dask tasks costs one more call.

## Tests

`tests/history/cases_found.py`: `delayed_write_does_not_go_on_once_a_timeout_has_been_raised`, `delayed_netcdf_write_that_times_out_brings_the_old_file_back`.
Still failing there: `delayed_write_does_not_go_on_beside_another_threads_dask_work`.
