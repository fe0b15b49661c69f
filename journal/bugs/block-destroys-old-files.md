# A dry run's block destroys older files through netCDF4, h5py, Parquet or a thread

Kind: lost. State: fixed.

Found by a model's [reading of the sandbox](../readings/sandbox.md). It was in no release.

## How it showed

In a block, `netCDF4.Dataset("old.nc", "w")`, `h5py.File(..., "w")`, `DataFrame.to_parquet` and `pyarrow.parquet.write_table` emptied the last output.
So did any writer or removal in a thread that the block had started. The block then stopped at its first write, and made nothing in its place. The page of 1df7273 promised otherwise.
zarr and `np.save` were refused rightly, as zarr lends the caller's context to its threads.

## Cause

The one audit hook sees only Python's own calls, and looked for a block only in the calling context.

## Fix

Five patches tell the same check what the hook cannot see. Each only refuses, and none imitates. Four name a file that is about to be opened in C, and `Thread.start` marks the new thread's context.

| Tried or considered | Outcome |
|---|---|
| The audit event `_thread.start_new_thread`, in place of a patch | Python 3.11.7 does not raise it |
| Patching only Arrow's `ParquetWriter` | pandas has emptied the file by then, through `OSFile` |
| Guarding every thread that is newer than the block | Not built. It would refuse the threads of a real job beside it |
| Refusing to start programs | Not built. Libraries start them as they are imported, and no argument would allow one |

Programs, other C libraries, older pools, clients of servers, and a build of netCDF4 whose classes cannot be changed still really act.

## Tests

`PYTHONS_CHANGES` in `tests/tools/harmful_jobs.py`.

## Since

The guards for other libraries have gone, as [a bare block is now refused](../bare-dry-runs.md).
