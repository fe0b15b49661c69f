# `z[...] = x` lost values if `x` came from `z`

Kind: lost. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

`z[...] = sk.open_zarr(z)[::-1]` raised `StoreError` halfway, and half of the values were then nowhere. zarr reads `x` a chunk at a time, between its own writes.

It also reads it on the thread of its loop. That deadlocked if the audit called a function that read Zarr, or if another thread was in `sk.to_zarr`. And an `append` that failed left the array longer.

## Fix

zarr tells a value nothing of where it is going, so only a wrapper can know. `integrations/for_zarr.py` wraps the six public methods that write, as a mesh opens.
A value of up to 64 MiB, or of one chunk, is read first, on the caller's thread. A larger one is read there in tiles of whole chunks, and an append that fails is undone.
It is refused if it has yet to be read from the target, or goes to `vindex`.

A model tester found that the tiles at first ignored a negative step, that `blocks` was refused, and that a `DataArray` was missed. Those cases are in `tests/integrations/cases_zarr_assignments.py`.

## Cost

Until now no function of zarr's was replaced, and `tests/compat/test_neighbours.py` said so. It now lists these six. zarr's asynchronous methods are not wrapped.

## Tests

`zarr_array_can_be_assigned_its_own_flipped_values` in `tests/io/formats/cases_writes.py`, and `tests/io/formats/test_assigning_to_zarr.py`. The first three cases in `tests/integrations/cases_other_writers.py`.
