# Two settings of zarr 3.2 were not heeded

Kind: promise. State: fixed.

Found by a model tester of 444eece.

## How it showed

An absent chunk was the fill value despite `read_missing_chunks`, and chunks of several lengths raised `NotImplementedError`.

## Cause

Our reader knew of neither.

## Fix

zarr is left to report such a chunk, and such a grid is refused in words.

## Cost

None.

## Tests

- `a_missing_chunk_raises_if_zarr_has_been_told_that_it_must`
- `zarr_with_chunks_of_several_lengths_opens`
