# A result was computed again while its write was published

Kind: promise. State: fixed.

Found by a tester of the connectors.

## How it showed

A job that ended in xarray's `to_zarr` moved 15,480,336 bytes, where a dry run gave 7,740,168 as exact. The values were right. 212931b does not have it.

## Cause

The write streams its result without keeping it. The driver then publishes the draft, which is not an operation, and the result is still in scope.
So the mesh took itself for idle, and computed the result again just before it was dropped.

## Fix

A mesh is not idle during one of xarray's writers (`Program.not_idle`), and its wait begins anew as that returns.
The same goes for a delayed write and for `to_icechunk`, which pause while Dask writes its variables.

## Cost

While one thread writes, what another has left unsent waits until it is asked for or the write ends.

## Tests

`tests/io/formats/test_passes.py`: `test_a_mesh_starts_nothing_unasked_while_a_write_is_published` and the test after it.
