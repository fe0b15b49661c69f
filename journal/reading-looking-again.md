# Reading the looks again

Read whole: `driver/looks.py`, `look_files.py`, `look_programs.py`, `look_remote.py`, `dry_writing.py`, `imagined.py`, the filter in
`rehearsals.py`, `skerry explain`, and `running.py` and `twins.py` of `tools/explaining`. What broke is in [the bug's entry](bug-looking-writes.md).

## What held

Thirty ordinary scripts were run under `skerry explain` at 212931b, and now under the command, `sk.explain` and a block. These ran as before:
`copytree`, tar and zip archives, file locks, `shelve`, shared memory, managers, a Dask client, Numba's cache, matplotlib, signal handlers, git, gcc,
asyncio's subprocesses, h5netcdf, gsw and a new Icechunk repository.

## What still differs from 212931b

A script that writes NumPy's data over an old NetCDF file through xarray, and opens it again, finds the old file, after a warning. So does a block that
reopens an old Zarr store that it has planned to replace.
