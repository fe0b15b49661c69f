# A trial can leave made-up data in a cache that C writes

Kind: wrong. State: open.

Found by the model that fixed the same fault for Python's writes.

## How it shows, and why

A function with no stated dtype makes a cache through compiled code. [The trial's guard](trial-wrote-a-cache.md) has only Python's audit events, which C does not raise.

## What has been fixed

While a trial lasts, the constructors of `netCDF4.Dataset`, `h5py.File` and Arrow's `ParquetWriter` ask the guard before they write. Reading, and writing in memory, are allowed. It costs six assignments for each trial.
I had guessed that netCDF4's compiled class could not be changed. That of 1.7.6 can, and a build whose class cannot is left unguarded.

Rasterio, Arrow's other formats, a user's Fortran and a pool of spawned processes are still missed. No list can have every writer.

## What has been tried for all writers

A prototype ran the trial on a thread of its own, under Landlock. That did deny the writes of netCDF4 and h5py. But the rule passes for good to every thread that the function starts.
After a trial that had only read a Parquet file and made a Zarr array in memory, the script's own `pyarrow.dataset.write_dataset` and `zarr.create_array` both raised `PermissionError`. That is worse than the bug, so it was not kept.

## What has been weighed

- A filter whose calls a watcher answers could be lifted. But those threads would then depend on another process for as long as the script lives.
- A forked copy lacks such threads, and would hang on them.
- Counting the bytes that the trial's thread writes tells only afterwards, when the cache is spoilt, and counts a `print` too.

To make no trial with `pure=False`, and take the dtype from a first real block, would end it, but the planner needs the dtype before it has a block.

## Tests

In `tests/shipping/cases_left_open.py`: `trial_makes_no_cache_through_a_library_in_c`, `trial_makes_no_cache_through_a_library_that_it_is_the_first_to_import` and `trial_may_read_netcdf_and_write_it_in_memory` pass.
`trial_makes_no_cache_through_any_other_compiled_code` is an expected failure.
