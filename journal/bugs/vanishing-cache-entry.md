# A write through a cache gave its other readers blanks

Kind: wrong. State: fixed.

Found by a model tester of 444eece.

## How it showed

Another program read zeros in a variable that nobody wrote.

## Cause

We deleted every entry of the store. To zarr, one that vanishes just after it was found is an absent chunk.

## Fix

An entry is replaced in one step, and deleted only if its key is gone or cannot be fetched.

## Cost

A write fetches all that the cache held of its store.

## Tests

- `a_write_through_a_cache_gives_its_other_readers_no_blanks`
