# Over 64 MiB cannot be assigned to a Zarr array that they come from, even where that is safe

Kind: promise. State: open.

Found by a model tester who wrote none of the library.

## How it showed, and why

`z[...] = y - sk.open_zarr(z).mean(0)` is refused, though the mean is whole before anything is written. So is a `dask.array.store` of such values to an open NetCDF file.
It came with [the fix of a loss](zarr-assigned-its-own-values.md), which asks only whether the target has yet to be read. No fix has been tried, for lack of time.

## Still failing

`zarr_array_can_be_assigned_what_needs_only_its_mean`, in `tests/integrations/cases_zarr_assignments.py`.
