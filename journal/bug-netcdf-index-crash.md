# A damaged NetCDF file ends the mesh

Kind: crash. State: partly fixed.

## How it showed

Four zeroed bytes in a NetCDF 4 file's index of chunks killed the worker, and with it every array.

## Cause

The worker itself called HDF5.

## Fix

A worker reads chunked NetCDF 4 variables through its sandbox process, whose crash or endless loop
is a `StoreError` of that array.

Still read in the worker: single reads of over 240 MiB, and whatever goes through xarray's own
layers, as large arrays of dates and the `h5netcdf` engine do.

## Cost

One worker on a busy machine read 200 MB in 1.1 s where it took 0.45 s, uncompressed, and in 2.2 s
where it took 1.4 s with zlib. Each worker that reads such a file has one more process, and the two
hold 99 MiB where it held 69.

## Tests

`a_damaged_netcdf_index_does_not_end_the_mesh` in `tests/io/formats/cases_files.py`;
`test_a_file_that_was_read_in_chunks_is_not_left_locked` in `tests/io/formats/test_stale.py`.
Expected to fail: `a_damaged_index_does_not_end_the_mesh_with_another_engine`, in the first file.
