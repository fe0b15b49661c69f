# SciPy's engine writes a scalar over the second record

Kind: wrong. State: open.

Found by a developer of the writers, and shown by the tester who wrote [this review](reading-netcdf-fixes.md).

## How it showed

A dataset had a scalar `depth` of 77 and an unlimited `time`. After `to_netcdf(engine="scipy")`, SciPy read 77 as the first element of the second time. netCDF4 would not open the file.

Ours is no worse than xarray alone. NumPy's arrays, Dask's and ours all read back with the same values, with `compute=False` or without, whether the scalar was chunked or not.
xarray chooses that engine by itself only if the others are missing.

## Cause

SciPy 1.17 lays variables out in the order of their shapes, which puts a scalar after the first record. That is where the second record begins.

## What is left to try

No fix has been tried. When xarray asks us to store our arrays, it has defined all of the file's variables. So we could refuse there, while the old file is still whole, and name `engine="netcdf4"`.

## Tests

`tests/io/formats/cases_writes.py`: `scipys_engine_writes_no_scalar_over_a_record`, which is expected to fail.
