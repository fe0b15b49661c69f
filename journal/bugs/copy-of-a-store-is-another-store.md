# A worker's copy of a store emptied it, or read something else

Kind: lost. State: fixed.

Found by a model tester of 444eece.

## How it showed

Reading from `ZipStore(mode="w")` emptied the file. `memory://` with `unchanging=True` read as the fill value. A `CacheStore` gave old chunks.

## Cause

Stores were pickled as they were. A `ZipStore` opens its file again, in its mode, as it is unpickled.

## Fix

Readers get a store without zarr's caches, and a zip file only in the mode "r". One that no copy can read is read at once. A function that holds a `ZipStore` for writing is refused. An unchecked read that misses a chunk must at least see the metadata.

## Cost

A `CacheStore` no longer saves the workers any request.

## Tests

- `reading_back_from_a_zip_store_does_not_empty_it`
- `an_unchanging_store_that_workers_cannot_see_is_not_read_as_the_fill_value`
- `a_cache_store_on_a_shared_disk_gives_no_old_chunks`
- `test_no_read_empties_a_zip_file`
