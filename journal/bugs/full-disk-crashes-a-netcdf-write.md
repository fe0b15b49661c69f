# A full disk during `to_netcdf` ends the script

Kind: crash. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed

A write of NetCDF 3 raised, and the script died at the next garbage collection. With `engine="h5netcdf"` and no room for the header, it dies within the call. xarray on Dask does the same.

## Cause

The C library frees a file that it fails to close. Python's object still takes it for open, and its finalizer closes it again.

## Fix

`_Mended` in `io/formats/netcdf/openers.py` marks a NetCDF 3 file as closed when that fails. Three kinds of write then each raised or were right, with 33 amounts of free space.

With h5netcdf, a write is refused unless its disk has room for a header and for the variables that the library itself writes. The case had only shown the header:
the script also died if a NumPy variable filled the disk, and with a hundred variables it died with 64 KiB free. With the check, 17 pairs of a dataset and an amount of free space each raised or were right.

A disk that fills later, through another program, a quota or Dask's variables, can still crash h5py. It does the same to xarray alone, which ended with signal 11 in a script that a second model ran. That is a limit.

## Failed attempts

Holding 4 MiB of the disk while the file was open, and giving it back just before closing, left 7 of 15 trials crashing. The guess was that only the last flush mattered.

Two earlier ones were for h5netcdf, which crashed with 8 KiB free and not with 12 or more.

- Turning off HDF5's buffers, so that nothing would be left to write at the end, changed nothing.
- Marking the file as closed let the call raise, but HDF5 was left damaged, and later writes crashed or failed. That could be worse, and was undone.

## Tests

In `tests/io/formats/cases_full_disks.py`: `a_full_disk_under_netcdf_3_leaves_the_script_alive` and `a_full_disk_under_netcdf_3_with_records_leaves_the_script_alive`.
For h5netcdf: `a_full_disk_under_h5netcdf_leaves_the_script_alive` and `nor_does_a_disk_that_has_room_only_for_the_header_end_it`.
