# A function cannot open a Zarr store while Skerry is xarray's chunk manager

Kind: promise. State: fixed.

Found by a tester, and confirmed by [this reading](../readings/spilled-blocks-and-killed-readers.md).

## How it showed

After `xr.set_options(chunk_manager="skerry")`, a function that calls `xr.open_zarr(path)` raises "a worker cannot start a mesh of its own". One that calls `.chunk()` raises too. e7555b1 does the same, but 212931b gave the right sums.

## Cause

Workers are sent xarray's options, and this is one of them.

## Fix

They are given xarray's default in its place. The reader had tried leaving the option out, which comes to the same, on eight such functions.

## Cost

None.

## Tests

`tests/shipping/cases_settings.py`: `function_may_open_a_store_while_skerry_is_the_chunk_manager`.
