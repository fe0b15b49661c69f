# A persisted array lost its only copy, and then could not be recovered

Kind: lost. State: fixed.

Found by the reader who wrote [this review](../readings/waiting-again.md).

## How it showed

With no store, a mask was persisted and its file removed. After 120 calls of `asarray` with 3 MiB each, a recovery refused, for the mask and for those arrays.
And with a store, a `release()` while one chunk was away made the next recovery refuse, though the chunk had come back.

## Cause

A full lineage moved only large copies to the driver's disk, and then dropped the largest of the rest, whatever they were of.
A release forgot a checkpoint that it could not read, and removed it from the store, before it had written another.

## Fix

Live arrays whose copies are in memory go to the driver's disk too. Only what `asarray` was given is ever dropped, and only if that disk has no room.
A checkpoint that cannot be read is marked as doubted. It no longer counts as safe, and stays until another has taken its place.

## Cost

More files on the driver's disk, for a mesh with no store and over 192 MiB of small uploads.

## Tests

`tests/io/formats/test_persist.py`: `test_many_small_uploads_cost_no_array_its_only_copy` and the two after it.
