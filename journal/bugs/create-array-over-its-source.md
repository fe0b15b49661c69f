# `zarr.create_array(path, data=x, overwrite=True)` deletes what `x` has yet to read

Kind: lost. State: open.

Found by a model tester who wrote none of the library.

## How it showed, and why

If `x` comes from that path, the call raises and leaves fill values. zarr deletes the old array first, and `integrations/for_zarr.py` does not wrap its functions that create. It could read `data` first, as it does for an assignment.

No fix has been tried, for lack of time.

## Still failing

`zarrs_create_array_spares_the_source_of_its_data`, in `tests/integrations/cases_assignments_and_lists.py`.

For the same reason it hangs if a function that made `x` reads Zarr: `zarr_can_create_an_array_from_a_function_that_reads_zarr`, which needs `--thorough`.
