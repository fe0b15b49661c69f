# A NetCDF 3 file that is given as an object cannot be read

Kind: crash. State: fixed.

Found by the reader who wrote [this review](../readings/values-again.md).

## How it showed

`xr.open_dataset` of bytes, or of a file that fsspec had opened, raised an `AttributeError` about `_PickleWorkaround` at the first read, if the file was NetCDF 3.
A file from `open` could not be pickled.

## Cause

xarray reads those with SciPy, through a class that it defines only as it opens a file. A worker that had opened none could not unpickle the handle.

## Fix

SciPy has by then read the whole file into the driver's memory, so each variable goes to the mesh as any array in memory does.

## Cost

The driver decodes each variable. Workers get only their shards, where each was sent the whole file.

## Tests

tests/io/formats/test_file_objects.py: `test_netcdf_3_is_read_from_a_file_object`.
