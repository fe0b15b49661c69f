# `z[...] = x` lost values if `x` came from `z`

Kind: lost. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

`z[...] = sk.open_zarr(z)[::-1]` raised `StoreError` halfway, and half of the values were then nowhere. zarr reads `x` a chunk at a time, between its own writes.

## Fix

zarr tells a value nothing of where it is going, so only a wrapper can know. `integrations/for_zarr.py` wraps the six public methods that write, as a mesh opens.
Values that have yet to be read from the target are gathered first, or refused above 64 MiB.

## Cost

Until now no function of zarr's was replaced, and `tests/compat/test_neighbours.py` said so. It now lists these six. zarr's asynchronous methods are not wrapped.

## Tests

`zarr_array_can_be_assigned_its_own_flipped_values` in `tests/io/formats/cases_writes.py`, and `tests/io/formats/test_assigning_to_zarr.py`.
