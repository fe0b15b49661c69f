# `to_zarr(STORE, mode="w")` deleted every save in that store

Kind: lost. State: fixed.

Found by a tester of the operator's tools.

## How it showed

A dataset was written with `mode="w"` to the folder that was the mesh's `store`. The write returned, and all the saves had gone.

## Cause

Skerry looked for a store above the target, and not in it.

## Fix

A folder that has a store's roster is refused.

## Cost

None. The check looks only at a folder that is the target itself. A store deeper inside the target, or in a bucket, is still deleted, as xarray would delete it.

## Tests

`tests/io/formats/test_failed_writes.py`: `test_a_store_of_saves_is_not_written_over`.
