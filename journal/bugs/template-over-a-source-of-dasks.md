# A delayed write destroyed what its Dask variable had yet to read

Kind: lost. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

A template with `mode="w"` replaced the source of a Dask variable beside ours, if that came by `inline_array=True`, `from_zarr` or `dask.optimize`. Its readers were looked for by the names of layers.

With `mode="a"`, a Dask variable that kept the old values of one of ours got the new ones, as it is filled after ours are published.

## Fix

Readers are now found among all the objects that the tasks hold, as they are for a move to the mesh, and include zarr's own arrays. So does what a function on the mesh holds.
A template is also refused if a Dask variable reads an array that we are to fill.

A task that opens the store by its name, or hides the array in a closure, is not seen. Dask alone loses the data then too.

## Cost

Each write walks the graphs of its Dask variables, which was not timed.

## Tests

The cases on templates and delayed writes in `tests/integrations/cases_dask_operands.py`.
