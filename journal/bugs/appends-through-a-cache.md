# Appends through zarr's `CacheStore` overwrite one another

Kind: lost. State: fixed.

Found by a tester of the connectors.

## How it showed

Three appends of two days each went through `CacheStore(LocalStore(path), ...)`, and all returned. The store then had only its first two days and the last two. That breaks P54. 212931b was right.

## Cause

A write is published by moving files beneath any wrapper, but the old metadata and chunks were read through the wrappers. The cache never heard of the first append, so the second began at the old length.

## Fix

A write goes past zarr's `CacheStore`, and the cache forgets its entries before and after (`io/formats/caches.py`). So does the fill of a template.
We delete the entries one by one, as `clear_cache` would also delete any other files in the cache's folder.

We cannot empty anybody else's cache. So when a write through another package's wrapper has begun a draft, it puts three small files there, reads them through the wrapper, deletes them beneath it, and reads them again.
If one is still there, and the store already has a group or an array, the write is refused before it has changed anything (`Tree.refuse_a_cache`). Wrappers that log, delay or encrypt go on working.

## Cost

A write empties the cache, and asks the store about each entry that the cache has not noted, such as an earlier script's. Another package's wrapper costs about a dozen small requests for each array.
A cache other than zarr's own, or a subclass of that, can make a store but not change one. The probe cannot see a cache that keeps only keys of other names than its own, or only what it could decrypt.

## Tests

`tests/io/formats/test_caches.py`.
