# A write with `compute=False` goes on after `compute()` has raised

Kind: lost. State: open.

## How it showed

In [a check of the promises](promise-checks.md) (seed 6016), a time limit's handler raised in `compute()`. The blank NetCDF template stayed, and the file that it had
replaced did not come back. In a Zarr store, the write lands later, over values for which another write has since returned. 8863be6 does both.

## Cause

Dask runs the write on a thread of its pool. A signal's handler unwinds only the main thread, which was waiting for that one, so nothing tells the write to stop.

## Fix

None yet.

## Cost

None.

## Tests

`tests/history/cases_found.py`: `delayed_write_does_not_go_on_once_a_timeout_has_been_raised`, `delayed_netcdf_write_that_times_out_brings_the_old_file_back`.
