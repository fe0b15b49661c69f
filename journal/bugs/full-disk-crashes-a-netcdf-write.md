# A full disk during `to_netcdf` ends the script

Kind: crash. State: partly fixed.

Found by a model tester who wrote none of the library.

## How it showed

A write of NetCDF 3 raised, and the script died at the next garbage collection. With `engine="h5netcdf"` and no room for the header, it dies within the call. xarray on Dask does the same.

## Cause

The C library frees a file that it fails to close. Python's object still takes it for open, and its finalizer closes it again.

## Fix

`_Mended` in `io/formats/netcdf/openers.py` marks a NetCDF 3 file as closed when that fails. Three kinds of write then each raised or were right, with 33 amounts of free space.

## Failed attempts

Both were for h5netcdf, which crashed with 8 KiB free and not with 12 or more.

- Turning off HDF5's buffers, so that nothing would be left to write at the end, changed nothing.
- Marking the file as closed let the call raise, but HDF5 was left damaged, and later writes crashed or failed. That could be worse, and was undone.

## Tests

In `tests/io/formats/cases_full_disks.py`: `a_full_disk_under_netcdf_3_leaves_the_script_alive` and `a_full_disk_under_netcdf_3_with_records_leaves_the_script_alive`.
This fails: `a_full_disk_under_h5netcdf_leaves_the_script_alive`.
