# New values are given the old coordinates of a cache

Kind: wrong. State: fixed.

Found by a tester of the fixes to caches and moved arrays.

## How it showed

A store was read on the mesh through `simplecache::`, rewritten by another program, and opened again. It gave the old dates beside the new values, which breaks P53.
[The fix for fsspec's caches](fsspecs-caches.md) brought that about: both had been old. A `CacheStore` in memory did the same before that fix.

## Cause

xarray reads coordinates through the driver's cache, and workers read the values beneath it, or through a cache of their own.

## Fix

As an array is chunked for the mesh, its coordinates are read both through the cache and beneath it, and it is refused if their units or labels differ (`zarrs.check_cached_labels`). An append by another program does no harm.

## Cost

Each variable that is behind a cache has its labels fetched again. A cache that was wholly out of date, and gave the old version whole, is now refused if the coordinates have changed.
Other attributes may still be old, and a `CacheStore` on a shared disk still gives the chunks that it holds, as without Skerry.

## Tests

`test_new_values_are_not_given_the_old_dates_of_a_cache` in `tests/io/formats/test_caches.py`.
