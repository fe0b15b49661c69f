# Applying a function opened a closed NetCDF file again, and left it open

Kind: crash. State: fixed.

Found by a reader of [the fix to held datasets](held-dataset-read-later.md), which made it.

## How it showed

A script closed `clim.nc`, applied a function that held its dataset, and then wrote the file again. That raised `PermissionError`, even if the function used only an attribute. e7555b1 wrote the file.
If another file had taken the name, and lacked a variable, the function "cannot be pickled" though it read nothing.
And a Zarr store in memory was sent once for each variable: 316 MB in place of 15 MB, for 20 variables.
A dataset that SciPy had opened from bytes raised `AttributeError`, unless the worker had opened some file with SciPy. e7555b1 does that too, but its workers opened more files.

## Cause

To stamp or read a variable, the driver has xarray open its file, and HDF5 does not write a file that is open. Only a `StoreError` from that was kept for whoever reads. Each watcher has its own pickle of the store.
xarray makes the class of SciPy's handle only as it opens a file, so no other process can unpickle one.

## Fix

A file that was closed is closed again once the function has been pickled. An `OSError` or a `KeyError` is kept for a read too. A store in memory is not watched, since workers get a copy of it. What SciPy holds in memory is sent as its elements, without the handle. A reader found that the function could then not close it, or read names that had stayed on the driver, and mended both.

## Cost

A closed file is opened for each application.

## Tests

`tests/io/formats/test_held_datasets.py`: `test_a_file_that_the_script_has_closed_can_be_written_again`, `test_one_whose_name_is_taken_does_no_harm_if_it_is_not_read`, `test_a_store_in_memory_is_sent_once` and `test_one_that_scipy_has_opened_from_bytes_is_read_by_a_new_worker`, with the two that follow it.
