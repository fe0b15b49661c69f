# A chunk that is missing for a moment reads as the fill value

Kind: wrong. State: fixed.

Found by the outside check of 212931b.

## How it showed

An array in S3 was replaced while it was read, and an unchanged chunk read as zeros.

## Cause

zarr gives the fill value for a chunk that it does not find. The stamp was asked for afterwards,
when the chunk was back with the same ETag.

## Fix

Reads go through a store that notes each miss, and a chunk that was missed has the stamp of an
absent one. That covers shards and xarray's own layers too.

## Cost

None.

## Tests

`a_chunk_that_is_away_for_a_moment_is_not_the_fill_value` in `tests/io/cases_disks.py`.
