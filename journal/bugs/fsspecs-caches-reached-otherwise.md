# fsspec's caches still give old chunks if they are reached in another way

Kind: wrong. State: fixed.

Found by a tester of the fixes to caches and moved arrays.

## How it showed

After [the fix for fsspec's caches](fsspecs-caches.md), a store that the script had itself rewritten through `simplecache::` gave new dates beside old values, if Dask had opened it or a `LoggingStore` wrapped it.
`zarr.open_array(url)` gave the old values after `sk.to_zarr(x, url)`. And appends through `filecache::simplecache::`, which had raised, returned and overwrote one another. Those break P53 and P54.

## Cause

Only a bare store with one cache was gone past, and Dask's graph kept its own store. fsspec also keeps a cache for each thread, so `sk.to_zarr` emptied another than the one that zarr reads.

## Fix

`zarrs.portable_store` goes through wrappers and through each of several caches, and the readers in a moved graph use it. A URL with a cache is opened on the thread of zarr's loop.

## Cost

None beyond that of the first fix. Only the outermost of several caches is emptied.

## Tests

In `tests/io/formats/test_caches.py`: `test_nor_behind_dask_or_a_wrapper`, `test_a_plain_array_is_seen_through_the_url_that_it_was_written_to` and `test_appends_through_two_of_fsspecs_caches_all_stay`.
