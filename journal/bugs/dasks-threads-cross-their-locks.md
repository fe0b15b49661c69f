# A NetCDF write with Dask's variables hung under a `Client`

Kind: hang. State: fixed.

Found by a developer of the writers, with a new test of Dask's worker processes.

## How it showed

A dataset had one of our arrays and one of Dask's, and the client's worker had several threads. `to_netcdf` hung in two runs of five. With no array of ours, xarray 2026.9.0 hung in five of six.

## Cause

That xarray takes a file's locks in the order of their addresses. Each task has its own copy of the client's lock, so one thread took it before HDF5's and another after. xarray 2026.12.0 has mended that.

## Fix

`api/adapters/lock_order.py`. In a write that has one of our arrays, every copy takes the file's own lock first. None of eight runs then hung. A write with none of our arrays is left to xarray.

## Cost

None. The module can go when we require xarray 2026.12.

## Tests

`tests/io/formats/cases_writes.py`: `dasks_threads_take_a_netcdf_files_locks_in_one_order`.
