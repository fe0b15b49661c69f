# A Dask array that is moved to the mesh is read with no check

Kind: wrong. State: partly fixed.

Found by a tester of the connectors.

## How it showed

`xr.open_zarr(path).chunk(chunked_array_type="skerry")` gave old and new values together if the store was changed meanwhile. And a total that had been read as 1 was 2 after a recovery.
That breaks P53, P14 and P28. 212931b has it too.

## Cause

Workers compute parts of Dask's graph whenever they need them, and it counted as a file that never changes.

## Fix

xarray and `dask.array.from_zarr` keep each source in a layer of its own. As the array is moved, we stamp each of those that is Zarr or NetCDF, and put a reader in its place
that checks the parts that it has read (`api/adapters/dask_sources.py`). So formulas, selections and `open_mfdataset` are covered, and a change to chunks that are not read does no harm.

## What is left

A source that lies within the graph's tasks is still not checked: that of `inline_array=True`, of `dask.optimize`, or of a delayed function. Nor is a file of another engine's, such as GRIB.

No fix is possible for a function that opens files itself, short of refusing every graph or reading it whole as it is moved. The first would stop scripts that are right today, and the second those whose data does not fit.
For a source that is inlined, *a fix is left to try:* the readers could be replaced as the graph is pickled. It has not been tried.

## Cost

Moving the array lists each Zarr source and checks each NetCDF one. For 100 small files of two variables, that took 1.1 s against 0.03 s, and reading one variable 0.7 s against 0.5 s.
A file that has been written again since the move is refused even if its values are the same, as is one that was opened for the mesh.

## Tests

`tests/io/formats/test_dask_sources.py`. `a_file_within_the_tasks_of_a_dask_array_is_checked_once_that_is_on_the_mesh` in `tests/io/formats/cases_files.py` is expected to fail.
