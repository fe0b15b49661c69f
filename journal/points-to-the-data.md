# Points go to the data

## The problem

`interp` at scattered times and places wanted the whole array on one worker. `sel` planned, but asked each row's owner, who needs its
shard stored, so 80 kB of points spilled all of an archive. One level from each column spilled 2,643 GiB in a dry run.

## The choice

When the script has the indices, and they are under an eighth of the array, it sorts them by owner and place. A worker then reads its
shard once, in order, and skips tiles that have no point. The small result is put in order by the ordinary gather. `interp` asks for
the corners of each cell in that way. Giving every worker every point would have saved the sort, but its results would be
partial sums, which lose the sign of a zero, and are as large on each worker as on all.

5,000 points from a Zarr archive of 192 MB took 0.19-0.29 s on three cores, against Dask's 0.95-1.48. Before, it was refused. From memory,
100,000 points take 0.17-0.19, against 0.08 for Dask: the script's sort and uploads are most of it.

A wrong guess: that this was enough. At 3 TB it still spilled everything, because xarray begins with `sortby`, whose indices copied an
array that was in order already. Indices that only count are now slices.

## Columns

| Way | From an archive, in a dry run | In memory, 24 x 50 x 200 x 400 |
|---|---|---|
| `take_along_axis`, with whole columns | Spills 2,643 GiB | 0.045-0.06 s |
| Sum the chosen level's bits with zeros | Spills nothing | 0.09-0.12 s |

So the sum is used only for an array that comes from files. Indices that lie on the mesh, other than such levels, still ask the owners.
