# A reading of the fixes to region writes and to looks at other clients

A tester who had not written them tried the fixes for [moved labels](../bugs/region-found-in-a-replaced-store.md), [a chunk that changes back](../bugs/shared-chunk-changed-back.md),
[a result that was computed again](../bugs/written-result-computed-again.md), [looks at Icechunk](../bugs/look-commits-to-icechunk.md) and [Dask's import](../bugs/ctrl-c-left-half-of-dask.md).

## What broke, and was mended

- `skerry explain` really deleted a tag of an old local Icechunk repository, made tags and branches, and saved its configuration. Each is done by making a new file, which the kernel allows.
  A new tag then named a commit that had only been pretended. These are refused.
- A look that had made a repository under a relative name could commit to an old one of that name, after `os.chdir`.
- Arrow's `write_dataset` really replaced data in S3 if it had been imported by name before the look, or if its file system was a URL or one of fsspec's. So did `pyarrow.fs.copy_files`.
- A delayed `to_zarr` and `to_icechunk` still computed their result twice, if Dask took some time over a variable beside ours.
- `region="auto"` was refused with "Write again", which could never help, if a calendar had been edited without consolidating the metadata. It ran before the fix.
  It is still refused, since readers of such a store may disagree about its dates, but the error says what to do.

## What is left open

- [A dry run counts nothing for a delayed NetCDF write](../bugs/delayed-netcdf-is-not-counted.md).
- Arrow's compiled methods now have an expected failure, under [the known issue](../bugs/looking-writes.md).

## What held

- 180 writes to regions, with NumPy's and Dask's variables beside ours: twelve kinds of coordinate in both versions of the format, with groups, shards, `mode="a"` and `compute=False`.
  All were right, but for the four that were refused as above.
- Three programs wrote rows of shared chunks with `region="auto"`, often blanking them, while a fourth appended. They ran on a folder and on an imitation of S3, with shards and in version 2.
  No write that was counted raised or was lost. One checker, which read a sharded coordinate without Skerry, met a shard that changed between two of its reads, and raised.
- Ctrl-C at twelve points of Dask's import, each followed by five writes.
- Reads of S3 through Arrow and Icechunk in a look, and a look's own repositories under odd names.

## Leads

- Icechunk 2, s3fs and real FTP, SFTP and HDFS servers were not tried.
- A look can still make a remote folder through a blocking client, since `mkdir` is not refused.
- A new local repository that a look has made stays, as other C libraries' files do, so a real `Repository.create` may then find it in the way.
- The check of labels reads an object store under the claim with only its client's own deadline.
