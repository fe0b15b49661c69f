# A reading of the fixes to caches, moved Dask arrays and templates

A tester ran about 190 short scripts on a mesh of two workers, with these fixes and without them. No worker was killed, except in the tests of the fixes.

## What broke

- [New values were given the old coordinates of a cache](../bugs/old-coordinates-from-a-cache.md).
- [fsspec's caches still gave old chunks](../bugs/fsspecs-caches-reached-otherwise.md) behind Dask, a wrapper or a second cache, and after `sk.to_zarr`.
- [The check of a moved array listed a whole dimension](../bugs/check-lists-a-whole-dimension.md), and [a file that it did not read could stop the move](../bugs/unread-file-stops-a-move.md).
- [A template of h5netcdf's was refused](../bugs/template-units-as-characters.md) after an append by netCDF4.
- `save_mfdataset(compute=False)` kept only the second dataset of [a file that was named in two ways](../bugs/one-netcdf-3-file-named-twice.md).

All are fixed. The sources of `inline_array=True` and `dask.optimize` [are now checked too](../bugs/dask-array-read-unchecked.md).

## What held

- Appends, regions, replacements, templates and groups through `CacheStore` (in memory, on disk, nested, and inside or outside other wrappers), `LoggingStore`, a wrapper of our own, `simplecache::` and `filecache::`.
- Appends and replacements in an imitation of S3: plain, through `CacheStore` or a wrapper, and through fsspec's two caches over obstore's file system.
- Reads of zip and tar files through fsspec, with a cache on either side.
- Moved arrays of Zarr and three NetCDF engines: with strings, dates and scalars; transposed, reversed or picked by points; persisted before or after the move, with the source then deleted;
  written back over their source; from 200 packed files; and from Icechunk.
- `save_mfdataset(mode="a")` with one file named twice, in each engine, with groups and without.

## Leads

- An append through `blockcache::` raises `ValueError` from `mmap`, as it does in 212931b. One through `simplecache::dir://` raises too. What they leave in the store was not looked at.
- A Dask array that was persisted on a `Client` cannot be read once it is moved, with or without these fixes. The error is a `DamagedFileError` about a missing dependency, which does not say what to do.
- A write deletes entries from an fsspec cache that another process may be reading. zarr may take a file that has just gone for an absent chunk. This was not run.
- s3fs, HTTP, FTP and WebHDFS were not run.
