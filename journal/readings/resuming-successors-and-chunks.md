# A fresh test of resuming, successors and the paths for chunks

It covers [`resume=`](../resuming.md), [successors](../three-kinds-of-recovery.md) and [Zarr's and NetCDF's chunks](../one-path-for-chunks.md). The tester was a model that had not written them.
All ran on four shared cores, with stand-in machines. Every find was in `resume=`, and two were wrong answers.

| Found | Outcome |
|---|---|
| A function that was put off read a later version of its file | [Fixed](../bugs/rerun-read-a-later-file.md) |
| A file that a function had made was never compared | [Fixed](../bugs/rerun-missed-a-functions-cache.md) |
| A rerun replaced its checkpoint with an empty one | [Fixed](../bugs/rerun-emptied-its-checkpoint.md) |
| A job that had fitted was refused in every rerun | [Fixed](../bugs/rerun-refused-for-room.md) |
| Nothing after `xr.apply_ufunc` was reused | [Fixed](../bugs/rerun-repeated-xarrays-functions.md) |
| `driver_killed` read its checkpoint, and gained nothing | [Its two runs make different calls](../resuming.md#a-handler-is-a-read) |
| Not reused, though unchanged: `np.vectorize`, zipped Zarr, and xarray's engines `h5netcdf` and `scipy` | Left, with the causes not sought. It costs only time |
| Nor is xarray's `map_blocks`, unless `PYTHONHASHSEED` is set, since a snapshot has the order of each set | Left. A function can see that order |
| An import within a function lists the script's folder, so any new file there voids all functions' results | Left. Nothing tells it from the function's own listing |

## Tried

| What | Result |
|---|---|
| 76 results, each with one ingredient edited after a `SIGKILL`: options, operands, seeds, groups, 19 ways to open a file, saves, Numba, a module of the user's, and functions that read SQLite, NetCDF, Zarr or a mapping | None was stale |
| Loops that save over their own input, append to Zarr, or overwrite their source, killed and rerun | Right |
| Five loops of 30 turns under 64 MiB (uploads, `open_mfdataset`, sorts with masks and functions, saves, NetCDF writes). The driver was killed twice, and workers were killed and work cancelled as it caught up | The same bits as with no fault |
| 130 blows on meshes of three, one with a store and one that spilled: a kill, two kills, a pause, a short pause, and a kill or a pause with Ctrl-C after it. They fell in or just after Zarr writes, appends and regions, NetCDF 3 and 4 (compressed or not), `open_mfdataset` with `groupby` or `persist()`, `eigh`, sorts, random numbers, functions and saves | The same bits and files, and no litter beside them. None took over 10 s. Workers' memory and descriptors went back down |
| 224 random files, read whole and in part, and written, against plain xarray: four NetCDF formats and two engines, unlimited dimensions, appends, packing, checksums, and Zarr 2 and 3 with shards, byte orders and each usual codec | Identical, decoded or not |
| 64 archives of twelve files that differed in units, calendars, packing, fill, coordinates, lengths, order, dtype or attributes, against Dask | Identical |

Not tried: object stores, NFS, real clusters, notebooks, and chunks of more than a few MiB.
