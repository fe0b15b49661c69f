# An unpickled dataset took a replaced file for its own

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

A dataset was opened with no chunks and pickled, and its file was replaced. A new process chunked it, and got the new values under the old coordinates.
The record of the opening stayed behind. A source with no record is accepted if it is older than the process, which proves nothing when an earlier process opened it.

## The fix

An opening leaves a note of its record on an object that xarray pickles anyway, so a copy is checked as the original would be, and survives an append. The note has only the standard library's types and bytes, so the pickle needs no Skerry.
A NetCDF file that is unpickled with no note, once a mesh has opened, must agree with its dataset whatever its age.

A pickle from a script that had no mesh has no note. If it is of Zarr or another engine, or is unpickled before any mesh opens, nothing tells it from a dataset of this process, and its age still passes.
To trust no age at all would refuse every dataset that was opened before the mesh and had its coordinates changed.
This stays as a limit because xarray alone does the same. A model tester pickled a NetCDF file, a Zarr store and a GeoTIFF in one script and replaced them in a second. In a third, which never imported Skerry, all three gave the new value 100 under the old coordinate 0, and they did so on Dask too.

To open 20 variables with no chunks took 9.6 and 10.8 ms of a processor, against 9.4 and 9.9 before, in turn on a shared machine. Zarr's cost was within the noise.

## Tests

`tests/io/formats/cases_pickled_and_open_files.py`.
