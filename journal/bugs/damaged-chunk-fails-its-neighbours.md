# A damaged chunk failed reads of sound ones

Kind: promise. State: fixed.

Found by a model tester of 444eece.

## How it showed

A loop over sound rows raised at the ninth.

## Cause

Slices were served from a copy of the whole file, which bore the fault.

## Fix

Such a cache is kept only if it is sound. Once any read has failed, other copies serve no more slices.

## Cost

One wait for the workers as a file is cached, and a second decoding after a failure.

## Tests

- `damaged_chunk_that_is_never_asked_for_fails_sound_rows`
- `test_sound_chunks_can_be_read_after_a_damaged_one_has_failed_the_whole`
