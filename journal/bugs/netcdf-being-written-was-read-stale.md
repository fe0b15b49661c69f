# A NetCDF file that the script was still writing was read stale

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

With HDF5's locks off, a script changed a row through netCDF4, and opened the file with xarray before any sync. The change was in HDF5's cache in the script, and the workers read the old row from the disk.

## The fix

A file that this process has open for writing has no version. Through xarray it is read at once, by the handle that shares that cache. `sk.open_netcdf` has no such handle, and refuses it.
That costs one more look at the process's descriptors for each opening, and one for all the files that `open_mfdataset` opens alike.

## Tests

`a_netcdf_file_that_the_script_is_still_writing_is_not_read_stale`, and the case after it.
