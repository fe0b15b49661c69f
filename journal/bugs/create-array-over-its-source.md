# `zarr.create_array(path, data=x, overwrite=True)` deletes what `x` has yet to read

Kind: lost. State: fixed.

Found by two model testers who wrote none of the library.

## How it showed, and why

If `x` came from that path, the call raised and left fill values. So did `group["a"] = x`, `zarr.array` and `zarr.save_array`. zarr deletes the old array first.
It also reads on the thread of its loop, so it hung if a function that made `x` read Zarr.

## Fix

zarr's functions that create an array are given NumPy's. Over 64 MiB, `create_array` instead refuses its own source, and fills any other target in tiles. zarr's asynchronous interface is not wrapped.
An assignment's key is read first too, which a sharded array needs.

## Cost

Those other than `create_array` now need the values to fit in the script's memory.

## Tests

`test_zarr_creates_no_array_over_its_source`, `zarrs_create_array_spares_the_source_of_its_data`, `zarr_can_create_an_array_from_a_function_that_reads_zarr`, and `tests/integrations/cases_zarrs_own_calls.py`.
