# `to_zarr(mode="w")` still deleted every save of a store in S3

Kind: lost. State: fixed.

Found by a reader of [the fix for folders](write-over-a-store-of-saves.md).

## How it showed

With `sk.Mesh(store="s3://ocean/lab")`, a write to that same place returned, and `sk.load` then raised `NotSavedError`. It was so for the prefix itself, and for a group of the bucket.

## Cause

The writer looked for a roster only in `.skerry` and `machine-<k>`. A store in S3 has its records at the top, as the folder of one disk does.

## Fix

It looks at the top too.

## Cost

None.

## Tests

`tests/io/store/test_round_trips.py`: `test_a_write_does_not_take_the_place_of_a_store_in_s3`.
