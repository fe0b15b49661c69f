# SciPy's engine writes a scalar over the second record

Kind: wrong. State: fixed.

Found by a developer of the writers, and shown by the tester who wrote [this review](../readings/netcdf-fixes.md).

## How it showed

A dataset had a scalar `depth` of 77 and an unlimited `time`. After `to_netcdf(engine="scipy")`, SciPy read 77 as the first element of the second time. netCDF4 would not open the file.

Ours was no worse than xarray alone. NumPy's arrays, Dask's and ours all read back with the same values, with `compute=False` or without, whether the scalar was chunked or not.
xarray chooses that engine by itself only if the others are missing.

## Cause

SciPy 1.17 lays variables out in the order of their shapes, which puts a scalar after the first record. That is where the second record begins.

## Fix

In a file that takes one of our arrays, each scalar is sorted as if its shape were `(1,)`, which puts it before the records. SciPy uses that private shape of a scalar for nothing else.
`openers.with_scalars_first` does this whenever such a file is opened, and `writing.store` does it for a file object or for bytes.

## Cost

Nothing is refused. It relies on SciPy's private `_shape`, so the test must pass with each new SciPy.
A write with none of our arrays is left alone, and still has SciPy's bug. That includes a plain append by that engine to a file that we wrote.

## Tests

`tests/io/formats/cases_writes.py`: `scipys_engine_writes_no_scalar_over_a_record`. It writes at once, later, after the template has been closed, to bytes, by `save_mfdataset` and by an append.
It reads each file with SciPy and with netCDF4.
