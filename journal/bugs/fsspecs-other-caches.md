# Workers kept old chunks in a cache that decompresses, and in `blockcache::`

Kind: wrong. State: fixed.

Found by a reading of [the fix for the caches' threads](fsspecs-caches-among-threads.md).

## How it showed

A store of gzipped files was read through `simplecache::` with `compression="gzip"`, rewritten, and read on the mesh. It gave the old values, which breaks P53.
Through `blockcache::` the same steps raised `ValueError` from `mmap`. Workers also shared one folder of such a cache, with no lock.

## Cause

[The first fix](fsspecs-caches.md) left these in place: one changes the bytes, and the other was not listed. So old chunks passed under new stamps.

## Fix

Workers and writes go past all three of fsspec's caches. A wrapper decompresses in the cache's stead, and a write through it is refused, since fsspec would store plain files among compressed ones.

## Cost

A write does not empty `blockcache::`. Its table of held blocks is merged with the saved one at each save, so an entry cannot be taken out, and a file that was deleted would come back with zeros.

## Tests

`test_workers_go_past_the_other_caches_too` and the two after it in `tests/io/formats/test_caches.py`.
