# A write in strips wrapped values that did not fit

Kind: wrong. State: fixed. No release had it.

Found by reading the new path beside the ordinary one.

## How it showed

70000 was stored into an existing Zarr array of `int16`, by the `store` of xarray's chunk manager. With chunks of 100 by 2,000 that raised `ValueError`. With one chunk of 2,000 by 2,000 it succeeded, and the array read 4464.
`Dataset.to_zarr` was not affected, since it checks the range as it encodes.

## Cause

`plain.assign` leaves a block of another dtype to `filters.assign`, which calls `check_fits`. The [path for huge chunks](moves-that-still-hold-two-shards.md) went through neither, and cast each strip.

## Fix

`streaming.assign` checks each strip. To send such writes the ordinary way would also have been right, but they would then hold three copies of a chunk again.

## Tests

`test_a_value_that_the_array_cannot_hold_is_refused` in `tests/io/formats/test_strips.py`.
