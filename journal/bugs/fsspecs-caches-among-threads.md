# fsspec's caches are not safe among zarr's threads

Kind: promise. State: fixed.

Found by a test, whose own read of a `filecache::` URL once raised `TypeError: cannot unpack non-iterable bool object`. The cache's `save` replaces its table with a copy, and so
loses an entry that another thread has just added. Both caches also copy a file straight to its final name, where another thread may open it.

Without Skerry, and with a switch interval of 1 µs, xarray met that error in 5 loads of 80 through `filecache`, and in none through `simplecache`. With zarr's
`async.concurrency` at 1 there were none, but that does not cover its reads of metadata. So the tests put a lock round the caches' `_open`.

Workers and writes already went past these caches. Two reads in the driver did not:

- `sk.open_zarr` read metadata through them. It now goes past, as its workers do.
- The check for stale coordinates must ask the cache, and took any error to mean that there was no coordinate. The race could thus skip it. It now reads one key at a time.

A cache with `compression=`, and `blockcache::`, [were mended later](fsspecs-other-caches.md). xarray's own reads as it opens a dataset are as safe as in plain zarr.
