# Leads on files

A model followed these. "By reading" means that nothing was run.

| Lead | Outcome |
|---|---|
| Integers over a boolean NetCDF variable; an enumeration's values go unchecked | [Fixed](../bugs/integers-that-stand-for-names.md). Zarr already refused them |
| A slow `mode="a"` undoes a colleague's coordinate | [Fixed](../bugs/slow-addition-undoes-a-coordinate.md) |
| A narrowing `Delta` filter; `dask.array.store` wraps | [Fixed](../bugs/filters-and-assignments-wrap.md) |
| h5py's deadlock through s3fs | [Fixed](../bugs/collector-waits-for-h5py.md) |
| A slice loses its enumeration | [Fixed](../bugs/dtype-metadata-in-caches.md) |
| A compressed HEAD, `_Unsigned`, a zip's keys, a subclass of a store | [Fixed](../bugs/sound-files-refused.md). Each raised, and none gave a wrong value |
| A relative external link, after a change of folder | Not reproduced: two folders in turn, on one mesh, each gave its own values |
| Only the first `missing_value` is checked, and none among the attributes | Not reproduced: a value that is packed to the second of two attributes raises |
| `xr.open_dataset(mode="a")` is refused | Reproduced, and kept. HDF5 changes a file as it opens it for writing, so it has no steady version. SciPy's engine raises `TypeError` |
| `_Requests` keeps only the last version of a shard | By reading: `_piece` compares every piece's version with that of the index that located it |
| A HEAD with `Content-Length: 0` | By reading: it raises that the chunk is cut short. Such a server cannot be told from one with an empty file |
| Unfiltered edge chunks | By reading: `pipeline_of` now leaves them to the library |
| An unconsolidated group on the web gives `{}` | Not run again. A tester found that zarr gives the same, as nothing can list it |
| `dask.array.store` wraps values into an int16 NumPy array | [Fixed](../bugs/filters-and-assignments-wrap.md). 444eece wrapped them too |
| Big-endian coordinates meet pandas's error on byte order | Reproduced, and kept. `sel`, `swap_dims` and `groupby` raise just the same for NumPy's big-endian coordinates. 444eece escaped by dropping the byte order |
| Dask's dates with NaT, as int32 with no `_FillValue`, are refused for NetCDF 3 | Reproduced, and kept: int32 cannot hold that gap, and the error asks for a `_FillValue`. 444eece stored doubles instead, and in NetCDF 4 turned the gap into a date |
| `sk.asarray` of a `netCDF4.Variable` drops its mask | [Fixed](../bugs/netcdf4-variable-lost-its-mask.md) |
| SFTP's times count whole seconds | [Fixed](../bugs/ftp-counts-whole-seconds.md). It gave wrong values over FTP |
| A virtual source that only a worker cannot open | It raises, as `virtual_source_that_workers_may_not_open_is_read_as_zeros` shows |
| Headers of over 2 GiB | By reading: a worker's reply stops at 4 MiB, and the driver opens the other files as it would alone |
| One stalled GET through obstore fails the mesh before obstore tries again | Not run again. A model tester saw an error after 15 s, and no loss or wrong value |
