# A reading of the mends to opening files and to looks

It tried the mends of [the reading of the opening checks](opening-checks.md) and of [the reading of regions and remote looks](regions-and-remote-looks.md).
The library was being frozen, so nothing was changed. Each find has an expected failure.

## What broke

- [The new cache of descriptions can keep one file's under another's stamp](../bugs/description-kept-under-another-stamp.md). This alone came with the mends.
- [A file that ends with strings](../bugs/last-variable-of-strings.md), or [one that is copied over](../bugs/copied-over-while-opening.md), can be mixed with its old version.
  While another process changed the file every 0.13 s, 31 of 985 openings and 20 of 1,394 were mixed. With a rename, and the strings first, none of 998 was.
- [`skerry explain` deletes expired tags](../bugs/explain-expires-icechunk-tags.md), and [Arrow still writes by some names](../bugs/arrow-writes-by-other-names.md).

## What held

- Files and trees were replaced between xarray's description and its chunking, with changes to indexes, strings, epochs, scales, scalars and dates.
  With netCDF4 and Zarr, the same openings were mixed before and after the mends, with `cache=True` too.
- In `skerry explain`, `delete_tag` was refused. `delete_branch`, `reset_branch`, `rewrite_manifests` and `garbage_collect` left the branches and tags as they were.
- Arrow's and pandas' Parquet writers spared S3 when given a URL, a `SubTreeFileSystem`, or a file system of fsspec's.
- Twelve delayed writes in one `dask.compute`, a write from two meshes, Ctrl-C in a delayed write, and one on a closed mesh.
  So did `to_icechunk` of datasets, arrays and opened files.

## Leads

- A folder that is swapped by renames and then swapped back should mislead the cache as a link does.
- A file that its writer still has locked cannot be described, and `_is_packed_otherwise` then lets it pass.
- One `SubTreeFileSystem` inside another, over S3, was not refused. The old object was still there, but nothing looked for new ones.
- Whether a mesh idles in a delayed write was not measured again. Icechunk 2, s3fs and NFS were not tried.
