# Readings of the writers and the store

A reader who had not written it first read the code that writes or deletes files, and recovery. The same reader then
read changes, most of them before they were merged, and tried to break each with small programs. The aim was lost data,
wrong answers, hangs, and checks that had been loosened.

## What was already there

All five were reproduced at `b86cd0c`, and none of them at `b712453`.

| What | Why it mattered |
|---|---|
| **Two regions of one target in one `store()` raced for the chunk between them** | One region's elements were lost in silence, in 10 runs of 10 |
| **`to_zarr(overwrite=True)` deleted the user's own files** | It took files named by digits for chunks, and removed anything else inside an array's folder |
| **Swapping two variables with `mode="r+"` wrote over one and then raised** | The old values were gone |
| **`to_zarr` through the store's link destroyed a confirmed save** | A save is promised to last |
| A write through the driver ignored a region's step | It wrote to the wrong elements in silence |

The reader also compared the promises with what the campaign's checker judged from the clients' record, and listed ten
gaps. Among them, nothing looked at a failed write or for leaked files, and a campaign could pass though one sort of job
never succeeded. [The promises](promises-after-the-map.md) says what is checked now.

## What the changes would have brought

Each was reproduced unless the table says otherwise.

| Change | What the reading found | Afterwards |
|---|---|---|
| The scheduler | **A vectorized function that draws random numbers gave two values for one array**, in silence, as its result was made again and not stored | The first mend, a spot check, missed a function that is random on only a few lines. The second passed that program too |
| Failed writes | **NetCDF's `mode="a"` dropped another process's append.** A failed write of a group opened as NaN, through its consolidated metadata | Both mended |
| Plain Zarr chunks | **A big-endian array was read with its bytes swapped.** A chunk that was short by under 16 bytes gave garbage, as it had before | Both mended |
| Writable copies and delayed writes | Two copies of a deleted array diverged in silence. Under a Dask client, a second `compute()` of a write returned without writing | Both mended |
| Taking turns on Ray | Every mesh waited for ever behind one that another program's actor kept out. Closing a holder's standard input aborted gRPC | Both mended |
| Retrying after a silent disk | The retry failed the mesh, since a function's digest had been taken from the zeros that stood in for the data | Mended |
| Counting a save as a point to recover from | A loop that saved its large array but not a small sum got 1 checkpoint and not 15, and replayed 1,646 steps and not 71 | Not merged |
| The checker, for mended meshes | By reading alone: the survivors of a mending that fell back were never looked at again. A second version waited for a line that is never logged | The first was mended, and the second not merged |

## What held

| Subject | Trial |
|---|---|
| Loop nests and their compilation | 3,044 random programs, over five changes, had the same bits as unfused ones |
| The scheduler | 2,786 random programs were right, and so were 50 on damaged files |
| Mending | 76 random meshes gave right answers after faults, and 37 of them ended mended |
| Spill | Each of 451 damaged elements was caught |
| NetCDF and Icechunk | 186 writes |
| Freeing a source under an index or a mask | 929 selections |
| Joined files | Of 753 selections of nested joins, 671 were right. The other 82 raised, after a file had been changed |
| Quantiles of groups | 917 agreed with xarray's own, with NaNs and infinities |
| Saving by slabs | 720 saves loaded rightly. Of those, 286 were cut into slabs, and 22 lost a worker between slabs |

## Left

- The scheduler's fusion, tiling, intervals, fitting and ordering, and the stages' boxes, were tried but not read. The
  compiler's storage and trees were not read closely.
- The changes to the checker were read, and that is all.
- A failed write of a group with `mode="w"` has already deleted the old store.
- `.values` after `unify_chunks()` was a writable copy where NumPy would share the memory, so a write to it was lost. Its results are now views.
- By reading alone: the planner may count on reusing a donated view that is not contiguous, and a recovery may blame a
  user's function for another result when a disk is away.

## A second reading

Another fresh reader read the file formats, the writers, xarray's writing adapters, `compat`, and the store's catalogue,
protocol, disks and repair, but not its servers, guard and grids. Of the API, it read the reductions, quantiles, padding,
differences and transforms. Each fault below was reproduced, and has a test in `tests/io/formats/test_failed_writes.py`.

| Found | Cause | Now |
|---|---|---|
| **Two overlapping appends both returned, and one was gone.** Two new stores at one path did likewise | With its metadata held back, neither writer could see the other | A writer claims each array that it makes or lengthens, and commits only if its claim and the old shape are still there |
| **Ctrl-C in one job deleted another's chunks, and that one returned** with NaN for data and zeros for coordinates | A failed write clears away its new arrays | The other raises. So does `sk.to_zarr` if its group was replaced meanwhile |
| **Chunks were still being written after Ctrl-C had reached the user.** In 6 of 84 interrupted writes of a new store, the retry raised `FileExistsError` | Nothing waited for the workers, or for zarr's own thread | Both are waited for: none in 218 |
| `to_zarr(mode="w")` raised for any chunked variable of dates, and over a plain array | The check for a source took no dates, and zarr makes no group inside an array | Both work |
| `save_mfdataset` of two groups of one file raised | HDF5's lock kept us from finding a variable's bytes | The driver writes it |

A lock would have kept the second writer out, but one that a killed program left could not be told from a live one
without a lease. So the later writer takes the claim over, and whichever ends first removes it.

What held: 54 random writes under a small limit, 25 of them in panels and 6 onto their own source, with offsets, steps and
shards; several hundred writes and reads beside Dask's, over stores, modes, encodings, formats and dtypes; and about 18,000
random calls of 54 functions beside NumPy's. No interrupted write of Zarr left a store that was neither old nor new.

Left as they are:

- A write that begins and ends within another's returns. The slower one raises, but may have written over its chunks.
- Ctrl-C during `to_netcdf` can leave xarray's own lock held, and then its `close` hangs. Plain xarray hung in the same place. (Since mended: a signal now waits while xarray's backend is running.)
- `mode="w"` onto its own source is refused even after `persist()`, in the one case tried. An interrupt or a kill may leave a hidden mark in an array's folder.
- `nanvar` of complex numbers with a real `dtype` keeps the mean's imaginary part, which NumPy drops with a warning.
  A variance with no degrees of freedom and a complex `dtype` is `inf`, where NumPy's is `inf+nanj`.
- Under `compat`, `dask.array.store` ignores `return_stored`, and `to_zarr` of a path ignores `region`. Reductions given `keepdims` by position raise.

## A third reading

A third reader read the second's fixes and the writers round them, the store's servers, guard and grids, and `compat`. Of the
API, it read times, ufuncs, sorting, taking, editing, histograms, averages, polynomials, norms, blocks, sparse products, and
most of xarray's and flox's adapters. It did not read random numbers, products, subscripts, creation, manipulation or the
factorisations. Each fault below was reproduced, gave no error, and now has a test.

| Found | Cause | Now |
|---|---|---|
| **`sk.to_zarr` of big-endian dates returned, having written other dates** | Their ticks are their bytes, which zarr took for counts | The bytes are swapped first |
| **xarray's `interp` of a single series gave NaN at a known point that follows a gap** | We used SciPy's formula for many series, and it has another for one | SciPy is called |
| **`map_overlap` left `block_id` and `block_info` at their defaults**, where Dask fills them in | Only `map_blocks` looked for them | It refuses such a function |
| flox, given `expected_groups=RangeIndex(0, 10, 2)`, summed groups 0 to 4. flox itself does so too | Any range from 0 was taken for the codes | It finds the groups that were named |
| Under `compat`, `return_stored`, the `region` of a path, and `svd`'s `full_matrices` were ignored | Spare keywords were dropped | They raise |
| Under `compat`, `svd` and `svd_compressed` ignored `coerce_signs` | Likewise | The signs are Dask's |
| `nanvar` of complex numbers with a real `dtype`, and a complex variance with no freedom, differed from NumPy's | `var` and `nanvar` each chose the mean's dtype, and the division was real | Both match |

What held: ten kinds of write in both of Zarr's formats, among them an append to its own source, an append after a failed one,
and reads and writes beside a stale claim. A worker that was stalled in a write for longer than the 10 s that Ctrl-C allows was
replaced, and no late chunk landed, in three trials. About 500 calls written by hand were compared with NumPy's, Dask's, flox's and
xarray's. The store's servers, guard and grids were only read, and nothing was found.

Left as they are:

- The one complex covariance that the second reader saw differ had no degrees of freedom, so none of its elements was finite. Nineteen
  other calls of `cov` and `corrcoef` gave no different value. `cov` takes a fractional `ddof`, which NumPy refuses, and with
  `rowvar=False` it transposes a `y` of one row, so that one of the two libraries raises.
- Dask's `percentile` is approximate and ours is exact, and the rank from `lstsq` has NumPy's dtype and not Dask's.
- A group that is added to a Zarr 2 store without `zarr_format=2` hides the root's variables. It does so with Dask's arrays too.
- Under `compat`, reductions given `keepdims` by position still raise.
