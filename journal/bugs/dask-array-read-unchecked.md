# A Dask array that is moved to the mesh is read with no check

Kind: wrong. State: fixed.

Found by a tester of the connectors.

## How it showed

`xr.open_zarr(path).chunk(chunked_array_type="skerry")` gave old and new values together if the store was changed meanwhile. And a total that had been read as 1 was 2 after a recovery.
That breaks P53, P14 and P28. 212931b has it too.

## Cause

Workers compute parts of Dask's graph whenever they need them, and it counted as a file that never changes.

## Fix

xarray and `dask.array.from_zarr` keep each source in a layer of its own. As the array is moved, we stamp each of those that is Zarr or NetCDF, and put a reader in its place
that checks the parts that it has read (`api/adapters/dask_sources.py`). So formulas, selections and `open_mfdataset` are covered, and a change to chunks that are not read does no harm.

`inline_array=True` and `dask.optimize` put a source within the tasks. To find it, each other layer is pickled with every object that is not Dask's own structure set aside. If none of those is a source, the layer stays as it is.
Otherwise it is unpickled with the readers in their places, and shares its functions and data with the original. Eight formulas, over Zarr and three NetCDF engines, inlined, optimized or both, in one chunk or several,
made 192 reads after a replacement. All had been wrong, and all are now refused.

## What is left

A file that a delayed function opens is still not checked. Nor is a file of another engine's, such as GRIB, or another library's array that was given to `dask.array.from_array`.
An array of `dask.array.from_zarr` is not checked once `dask.optimize` has been over it: there it cannot be told from one that was passed to the script's own function, which may want more of it than slices.
`dask.delayed` optimizes an array that it is given, with the same result. Such an array is also missed in a graph that was made into a plain dict, and any source is missed in a layer of the script's own class.

No fix is possible for a function that opens files itself, short of refusing every graph or reading it whole as it is moved. The first would stop scripts that are right today, and the second those whose data does not fit.

## Cost

Moving the array lists each Zarr source and checks each NetCDF one. For 100 small files of two variables, that took 1.1 s against 0.03 s, and reading one variable 0.7 s against 0.5 s.
The search of the tasks made the move of an optimized graph of 160,000 take 5.5 s against 2.4 s.
A file that has been written again since the move is refused even if its values are the same, as is one that was opened for the mesh.

## Tests

`tests/io/formats/test_dask_sources.py`. In `tests/io/formats/cases_files.py`: `a_file_within_the_tasks_of_a_dask_array_is_checked_once_that_is_on_the_mesh`,
and `a_file_that_a_delayed_function_opens_is_checked_once_its_array_is_on_the_mesh`, which is expected to fail.

## How it was closed

[File versions](../file-versions.md): a graph has no version, so it is computed as it is moved, or refused unless it is said to be `unchanging`.
