# Through fsspec's caches, appends overwrite one another and workers keep old chunks

Kind: lost. State: fixed.

Found by a tester of the connectors.

## How it showed

Three appends to a `simplecache::` or `filecache::` URL all returned, and only the last was kept. That breaks P54, and 212931b was right.
And a store that had been rewritten and opened again gave its old values on the mesh, which breaks P53. 212931b has that too.

## Cause

We publish and take stamps beneath the cache, but read through it. So an append began at the old length, as [with zarr's own cache](appends-through-a-cache.md), and each worker's old chunks passed under new stamps.

## Fix

Writes, and the workers' reads, go to the file system beneath the cache (`zarrs.portable_store`). Before and after a write, the driver deletes the store's entries from its own cache (`io/formats/caches.py`).
What xarray reads for itself, such as coordinates, still comes through the cache, as it does without Skerry, and [is compared with what is stored](old-coordinates-from-a-cache.md). A cache with `compression=` is left in place, since it changes the bytes.

## Cost

Workers no longer cache a Zarr store's chunks on disk, so each pass fetches them again. A write lists the whole store twice. obstore's S3 file system has been run beneath such a cache, but neither s3fs nor HTTP.

## Tests

`test_appends_through_fsspecs_caches_all_stay` and `test_workers_keep_no_old_chunks_in_those` in `tests/io/formats/test_caches.py`.
