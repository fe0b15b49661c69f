# A function cannot open a Zarr store while Skerry is xarray's chunk manager

Kind: promise. State: open.

Found by a tester, and confirmed by [this reading](reading-spilled-blocks-and-killed-readers.md).

## How it shows

After `xr.set_options(chunk_manager="skerry")`, a function that calls `xr.open_zarr(path)` raises "a worker cannot start a mesh of its own". One that calls `.chunk()` raises too. e7555b1 does the same, but 212931b gave the right sums.

## Cause

Workers are sent xarray's options, and this is one of them.

## What a fix needs

`_xarrays` in `ops/shipping/options.py` could leave it out, as it does the options of display. With that, both functions gave the right sums in `apply_ufunc` and `map_blocks`. It came too late to be read, so it was not kept.
The function runs if it passes `chunks=None` or `chunked_array_type="dask"` to `open_zarr`.

## Tests

Expected to fail, in `tests/api/cases_shipping.py`: `function_may_open_a_store_while_skerry_is_the_chunk_manager`.
