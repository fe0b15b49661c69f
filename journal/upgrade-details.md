# Each upgrade in full

These sections were the changelog, which had grown to 6,500 words. [It now gives the steps](../CHANGELOG.md), the commonest changes and the kinds of results to check.
This entry keeps every case, and the lists of what was new, under the commit that a user may be leaving. [An older entry](earlier-changes.md) has the commits before 1df7273.

## Upgrading from 12385896

1. **Upgrade scripts, nodes and disk servers together, and restart them.** The store's protocol is now 6, and its formats have not changed.
2. **Run `pip install` again on every machine.** Skerry now needs `zstandard`.
3. **Look for your program below.** Where Skerry could lose data or be wrong in silence, it now refuses, and the error says what to write.

| If your program | Then |
|---|---|
| Saves in a new folder | Run `skerry store init FOLDER` once, or call `sk.init_store(folder)`. Existing stores and buckets need nothing |
| Saves a name that another script has saved since your mesh opened | Call `sk.load(name)` first, or save again. The refused save is kept under the name that its error gives |
| Uses a folder store that was restored onto another drive at the same path | Run `skerry store init FOLDER` |
| Saves a `DataArray` or `Dataset` that has no coordinates or attributes, and expects to load a bare array or a dict | Save `x.data`, or `{name: x.data for name, x in ds.items()}` |
| Has `with sk.Mesh(..., dry_run=True):` | Put the block in a function and call `sk.explain(function)`, or add `sandbox=False` |
| Is explained with `sandbox=False` or `--no-sandbox`, and writes through netCDF4, h5py or Arrow | Explain it in the sandbox. **Without one, those writes now really happen** |
| Computes with a masked array, as in `x * file["area"][:]` from netCDF4, or uses `.mask` of the result | Write `area.filled(np.nan)`. Skip gaps with `np.nansum` and its kin |
| Computes while `np.errstate` or `np.seterr` says `"raise"`, `"call"` or `"log"` | Compute within `np.errstate(all="ignore")`, and test the result with `np.isfinite` |
| Calls `float` or `complex` on a long double | Write `float(x.astype(float))`, or keep every bit with `x.to_numpy()` |
| Calls a collective of `local_map` in a loop, or several from different branches | Give each a name, as in `comm.all_reduce(x, name=step)` |
| Calls `map_blocks`, `blockwise` or xrft's segments after `groupby`, `resample`, `coarsen`, `rolling`, `pad`, `interp` or a list of indices | Add the `.chunk(...)` that the error names |
| Calls `blockwise(align_arrays=False)` with unequal chunks | Call `rechunk` first |
| Has a function or a Dask array give doubles where `float32` was stated | State `float64`, or end the function with `.astype("f4")` |
| Has a Dask operand that reads files, under a `Client` | Write `sk.asarray(obs)` |
| Changes, creates or deletes a function's file after the call, or has two unfinished calls share a cache | Call `persist()` on each result at once |
| Has a function fill a file that it opened with `"r+"`, as by `np.memmap` | Call `persist()` on the result at once, and open the file only in blocks that write to it. Or write with `os.pwrite` |
| Rewrites a file between two calls that use a module of `imports=`, before the first is finished | Call `persist()` on each result at once |
| Changes a constant of a listed module between a function's call and its first read | Set it in `setup=`, and leave it so |
| Has a function start a program, under Yama, as on Ubuntu | Call `persist()` on its result at once |
| Has a function start a Python program or a joblib pool, while the script writes to the current folder | Call `persist()` on its result at once |
| Has a function run a setuid program, such as `sudo` | Run that in the script |
| Applies a function before Linux 5.7, or where `seccomp` is forbidden, with `spill=False` | Allow spill. The result is now stored at the call |
| Writes to a Zarr or h5py array with `put`, `putmask` or `place` | Write `stored[...] = x` |
| Reads a Zarr store through a class that renames chunks | Pass `unchanging=True` |
| Appends to a NetCDF file with external links, virtual datasets or external storage | Write to the file that holds the values, or call `compute()` first |
| Opens no mesh, in a container or a PBS job, and must keep the last bits of its sums | Open `sk.Mesh(shape)` with the old shape, as the default now has fewer workers |
| Has `spill=False` and no `memory_limit`, on a busy computer | Give a `memory_limit`. A local mesh now shares only the memory that is free |
| Has a function write a NetCDF file for each block, and must outlive a lost worker | Have it call `Path(name).unlink(missing_ok=True)` first. Make any cache in the script |
| Changes a GRIB or GeoTIFF file while it is used, or has workers that cannot read it | Read it at once: `xr.open_dataset(path, engine=...).load().chunk(chunked_array_type="skerry")` |
| Reads absent chunks of a large Zarr array that another program has since appended to | Open it again |
| Writes to Zarr through `simplecache::`, `filecache::`, `blockcache::` or a `CacheStore` | Write to the URL or the store beneath it, and then clear the cache |
| Passes `compute=False`, with a Dask from before 2025.1 | Run `pip install -U dask` |
| Calls `siegelslopes` on lines whose tables, of 16 bytes a pair, pass `memory_limit` | Raise the limit, or shorten the lines |
| Counts or waits for its own child processes before it opens a mesh | Allow for one more. The first use of `sk` starts a process for the first local mesh, which ends within a minute if none opens |

**Check these results,** and make them again if in doubt.

- Saves: a name that two machines with unequal clocks saved at once; a first save while its drive was not mounted; anything saved or loaded where a moved store's old folders were still in use; a store within another.
- Files: tables and rasters that a dry run's block wrote to; a variable whose namesake was written through an HDF5 link; a Zarr store that changed while a class that renames chunks read it.
- Your functions: one that read a file which changed before its result was read; one that returned doubles for stated singles; `map_blocks` or `blockwise` after the steps above; any function of blocks over joined files of more than 64 MiB; a `local_map` whose ranks went through a loop in different orders.
- Arrays: anything computed from a masked array, or that relied on `np.errstate` to raise; `unique` of booleans whose true bytes are not 1; long double scalars that were stored in NumPy arrays; `output=` of `ndimage.watershed_ift` and `zoom`; subclasses of SciPy's distributions.
- Under `on_failure="recover"`, a function whose file the script changed later, if a worker that had rewritten or cached that file was lost.
- A file that s3fs opened with `version_id=`, which gave the object's latest version. Comparisons, extremes and `where` of a scalar too large for the dtype, under `np.errstate(over="raise")`.

**Some last bits change once.** Products that mix up to 128 rows along a long side, or have up to 16 terms, now use fused multiply-add, and so the main job's checksums differ.
A product whose partial is nearly a shard, and xhistogram's weighted sums, may take a new plan.

## New since 12385896

- `sk.Mesh(shape, cluster=client)` runs on [the workers of a Dask client](../docs/on-dask.md).
- `skerry node --grace SECONDS` takes SIGTERM as [a notice](../docs/recovery.md#spot-machines), and a mesh that recovers moves its ranks away in time.
- A mesh that recovers outlasts a second loss and a lost replacement, leaves a sick machine, and lowers its memory limit if workers keep being killed. A checkpoint of many arrays is one save.
- [`Mesh(pure=True)`](../docs/recovery.md#pure-functions) lets a replacement repeat your functions, and `resume=` reuse their results.
- A Zarr array of over 1,000 chunks opens without being listed. Workers read GRIB, GeoTIFF and any other engine's local files, and `rioxarray.open_rasterio` works. An object's earlier version opens by `version_id=` or `generation=`.
- [An intake-esm catalogue](../docs/intake.md) works beside a Dask client. Matplotlib and Cartopy draw maps of over 64 MiB. rasterio, regionmask, GeoPandas and xESMF need no declaration.
- Most steps read and write spill through buffers, so the main job with half a shard of memory takes a third of the time that it did. A loop's state on disk is written on each turn, so `bytes_spilled` may grow.
- A write streams a rolling mean or a regrid even when there is room, and leaves no decoded file in memory. Call `persist()` to keep one. `sortby` of an archive's maps no longer spills it.
- A local mesh starts sooner, and plans are kept in `~/.cache/skerry/plans`. Stencils, short products and saves are faster.
- `stack` of thousands of arrays and a loop over the days of a file take time in proportion to their length. `x @ x.T` moves far less on a large mesh, and `interp` to finer times is streamed.
- `sk.save` and `sk.load` take an xarray `Dataset` or `DataArray`, with its coordinates, attributes and encodings. An earlier release refuses such a save, and leaves it whole.
- An opened archive can be pickled.
- `store="gs://..."` saves in Google's buckets, with `skerry[gcs]`. It has been tested only against an imitation.
- `mesh.add_imports` declares a package on a running mesh. UTide, xsdba, UXarray, Shapely and Cartopy need no declaration.
- `apply_ufunc` and `rolling_exp` along time run on an archive of maps with no `.chunk()`. Naming another mesh in `chunk` moves the data. There is `sk.roots`.
- A default mesh follows a container's or a PBS job's cores and memory, and spares a login node of PBS. A Slurm job is followed on the cluster that `SBATCH_CLUSTERS` sent it to. A machine that is left out for its software is named.
- With `on_failure="recover"`, machines that are lost together are replaced together, and sooner. Each spare, and a mesh of stand-in machines, keeps one idle process with its imports made.
- A Zarr chunk as large as a shard is written in strips, and `x + x.T` is computed in place however it is split.
- Large saves and loads are quicker, and so are `unique` of close integers and a few quantiles of a long line.
- A time-stepping loop that has to spill computes each turn's stencils once. A `mean` of a file that skips NaN no longer holds the whole file, unless it is over time.
- A dry run counts the chunks that the rounds of a halo decode again.

## Upgrading from 444eece

444eece had bugs that could lose data or give a wrong answer with no error. [The journal](README.md#data-was-lost) lists each, and [the known issues](../docs/known-issues.md) those that remain.

1. **Upgrade scripts, nodes and disk servers together, and restart them.** The store's protocol has changed, and its formats have not. A job under `resume=` starts afresh, so let it finish first.
2. **Run `skerry store verify STORE`, and then `skerry store repair STORE`.** They used to pass damaged copies, and two copies in containers on one host.
3. **Change your credentials** if a function that you applied on a shared cluster held `os.environ`, as after `from os import environ`. All of it went to the workers.
4. **[Check your results](#results-to-check),** and make them again if in doubt.
5. **[Look for your program](#programs-to-change)** among those that need a change.

### Results to check

**Saves** may be missing, or older than you think. `skerry store ls` shows what is there.

- Those made while a drive was not mounted. Look beneath its mount point.
- Those in a folder store that was moved, if a machine then met its old drive again.
- Those in `s3://` stores whose paths differ only after a `#` or `?`. They were one store.
- A name that was removed during its save, or that two jobs saved while one was held up.
- A store that was used while it was being restored, or was given a disk of a copy that had been used.
- A backup that `rsync` brought up to date in place, or that was opened before it was whole.

**Files that you wrote**

| If you used | Check |
|---|---|
| Several writers of one Zarr store | Shards that they filled at once, with zarr 3.3 or later. Coordinates that two made at once. Coordinates and bounds that one changed during another's `mode="a"` |
| A Zarr append or region | Times in other units or another calendar than the store's, such as noon after whole days. Packed chunks that a region filled in part |
| Zarr's filters | Values beyond the range of `FixedScaleOffset`, `AsType` or another narrowing filter, and integers that one scaled. Anything under `Delta` or `Quantize`. Gaps under one that rounds, such as `BitRound`, unless they are stored as NaN |
| zarr's own `z[...] = x`, `append` or `create_array`, or `dask.array.store` | A target that `x` came from, or that is too narrow for it. An array whose append failed |
| NetCDF with `mode="a"` | Files with a user block, external links or unfiltered edge chunks, or that another program was writing. Variables written over in another packing or order of dimensions, and the bounds of their times. Numbers written over a boolean or enumerated variable |
| h5py's own `dataset[...] = x` | Integers that the dataset is too narrow for. They wrapped round, where HDF5 clips NumPy's |
| A narrow `dtype` in `encoding=` | Masks with gaps, floats that overflow, coordinates, and NumPy's or Dask's variables beside ours, dates included |
| Undecoded `_Unsigned` integers | Those that were appended, written to a region or stored in another width |
| Enumerated NetCDF variables | Their names, which could be another variable's |
| `compute=False` | Dask's variables, if written to the store that they came from. A target that another program replaced before it was filled |
| `to_zarr(mode="w")` on a folder above a store of saves | Those saves, which it deleted |
| A function that writes files | Those files, if the run had an error, a recovery or a slow machine |
| A dry run's block | Files that it changed through Arrow or another program |
| `skerry run` | Files that a pool of processes had yet to write as the script ended, and inputs that were found by `__file__` after `os.chdir` |

**Values that you read**

- From a NetCDF file that was copied over and opened again, or by `sk.open_netcdf` or xarray's `NetCDF4DataStore` with `..` after a link. Also from a zip file or HDF5's external file with such a path, if it changed.
- From a file on an FTP or SFTP server that was rewritten after it was opened.
- From a virtual dataset whose source could not be opened, from Kerchunk's or Icechunk's references that changed, or from a failing or caching web server.
- From a store that was replaced between opening and chunking, if it is a `MemoryStore` or you had read a scalar coordinate.
- Through a `CacheStore`, from `memory://` with `unchanging=True`, or from a `ZipStore` with `mode="w"`, which was emptied too.
- Gaps that xarray read from `int32` or doubles with a `float32` scale.
- From a `netCDF4.Variable` that you gave us directly. Its fill values passed for data.
- From `open_mfdataset`, if `preprocess=` changes attributes, or bounds were left undecoded.
- From Dask's arrays, if their chunks are masked or not of the declared dtype, their tasks do not bear threads, or their files had been replaced. Under a `Client`, also if the file was deleted just after `persist()`.

**Results of your own functions,** if the function:

- keeps state and was given no dtype, or was given to `generic_filter`;
- was given no dtype, and returns integers over 2**53, or on some data imports a module that changes another's constants;
- read a file that was replaced or edited while it ran, even through a link of its own;
- took over 20 s for a block, and used a module of `imports=` that the script had changed outside `setup=`;
- was skipped by a second run under `resume=`, after a link, a mapped file, a compiled library or an environment variable had changed, or a file had appeared. So were xarray's interpolations, after you had patched NumPy or SciPy;
- ran on machines with unlike versions of SciPy or another package;
- depends on its blocks, as xrft's segments do, and was applied to joined files of one chunk each, to a file that was opened with a chunk of -1, or after `resample`, `groupby` or `coarsen`.

**Other results**

| Subject | Check |
|---|---|
| Masked arrays, as netCDF4 gives | Lists of them. Divisions, powers, roots, logarithms, averages, trapezoids and SciPy's statistics of anything computed from one. Integers computed from one and put in a `DataArray`, which could wrap round and are now floats |
| Big-endian arrays | Raw files, as from `astype(">f4").values.tofile(...)`. They are little-endian. The `view` of a single date or duration |
| NumPy | Sums of masks from Pillow or OpenCV. `polyvalfromroots`, and `np.polynomial`'s `polyval` and kin with several polynomials. Variances of windows with a narrower `dtype=`. `select` with numbers that do not fit an unsigned result. Times that several threads wrote with `where=` |
| SciPy | Gaussian derivatives with `axes`, `binary_hit_or_miss`, `linalg.norm`, `zmap`, `describe` and `out=`. Distributions frozen with no parameters, and subclasses of interpolators. Sparse products of masks or narrow integers, or of NaN with a diagonal matrix |
| xarray and pandas | Other names and views of `x` after `x -= y`, for a `DataArray` or `Series`. `mean(dtype=)` by group, empty groups in `first`, `last`, `prod` and `sum(fill_value=)` of integers, means of durations in days, and cubic `interp` beside NaN. `pd.isna` of a list of our scalars |
| `float32` | xgcm's `transform` to levels that are doubles, and gsw's routines or ufuncs under `apply_ufunc` with `float32` stated. They were rounded to singles, and are now doubles |
| Recovery on a local mesh | The last bits, if you had upgraded NumPy or SciPy, or changed BLAS's variables, since it opened |

Weighted `choice` may now give other draws. The last bits of `qr`, `svd`, `pinv` and `lstsq` may change if the matrix is tall, and complex or of over 256 columns.

### Programs to change

| With stores and meshes, if it | Then |
|---|---|
| Begins a store in or just inside an empty folder, a group's included, outside the current one | Run `skerry store init STORE` once |
| Has `#` or `?` in an `s3://` store's path | Give the part before it, which is where it saved |
| Keeps a mesh open while its folder store is restored, or moves to another drive | Open the mesh again |
| Moves a folder store off its mount under the same path, or has copies of it on drives that take turns there | Delete the note that the error names, or give each a path of its own |
| Restores a server's first `--data` folder, and relies on it to remember the others | Give them all, once |
| Puts a new drive under a further `--data` folder | Run `mkdir -p FOLDER/versions` once it is mounted |
| Removes a name while it is being saved | Expect `StoreError` from the save |
| Persists a function's result, or a load from a read-only store, with no room for a copy | Give the mesh a `store=`, or call `persist(copy=False)` |
| Counts on `resume=` to skip your own functions | They now run in every run. Save their results, and load those if they are there |
| Has `atexit` close a mesh with `resume=` | Its checkpoint now stays. Call `mesh.close()` as the script's last line too |
| Runs on machines with other versions of SciPy, pandas, xarray, flox, cftime, zarr, numcodecs, netCDF4 or h5py | Install the script's |
| Opens a local mesh with `transport="mpi"` before Linux 5.5, or where `seccomp` is forbidden | Leave `transport` out |
| Starts programs in a dry run's block | Run them outside it, or use `sk.explain` |

| With files, if it | Then |
|---|---|
| Stores gaps in a mask, floats that overflow, or coordinates that wrap | Give `encoding=` a wider `dtype` |
| Appends times that the store's units cannot hold | Give the first write finer `units` in `encoding=` |
| Writes over a NetCDF variable in other units or another packing | Give `encoding=` what the file has |
| Writes negative numbers with `_Unsigned` in their encoding | Remove it from the encoding |
| Stores gaps, or fills part of a new chunk, under a filter that changes the fill value | Give it a `_FillValue` that the filter keeps. If there are no gaps, whole chunks can be written too |
| Gives `sk.open_zarr` or `sk.to_zarr` an object store's URL with an escape such as `%20` | Write the character itself, which is where it wrote. As in xarray, `%` is now part of the name |
| Reads Icechunk's virtual chunks that are too large to read at once, or HDF5 links that h5py cannot list | Pass `unchanging=True` |
| Assigns over 64 MiB of ours to a Zarr array's `vindex`, or to the array that they come from | Assign to slices of another array, or give `x.to_numpy()` |
| Gives `zarr.array` or `zarr.from_array` more of ours than fits in the script | Use `sk.to_zarr` |
| Combines ours with a Dask array that is large, or reads a new file that was opened before any mesh | Open the file after the mesh, or `compute()` the array first |
| Gives us a `netCDF4.Variable` that has gaps | Use `sk.open_netcdf`, or pass `variable[...].filled(np.nan)` |
| Assigns ours to an h5py dataset of another dtype | HDF5 now converts it, as it does NumPy's, and may clip or refuse. For the old cast, call `astype` first |

| If a function that you apply | Then |
|---|---|
| Needs all of time, and gets blocks of joined files, or of a `resample`, `groupby` or `coarsen` | Call `.chunk(time=-1)` first, as with Dask. `to_zarr` writes Dask's chunks for these too |
| Gets a large file that has no chunks, and was opened with a chunk of -1 | It now gets that dimension whole, as does `to_zarr`. If that does not fit, give a length, or leave it out |
| Goes by `map_blocks` over joined files that have no chunks, and are each too large for a worker | Open them with `chunks=`. It now gets a file at a time, as with Dask |
| Has a scratch file rewritten in C or by another program, for several workers or after its block has ended | Call `os.remove` on it first, and give each worker its own |
| Takes over 20 s for a block, on a mesh with `imports=` | Allow time for the script to compute one block again, or give `audit=0` |
| Is the first to import one of your modules | If that is refused, import it in the script too |
| Holds a writable `ZipStore` | Open it with `mode="r"` |

| With arrays, if it | Then |
|---|---|
| Sorts in descending order | NaN now comes last. `np.flip(np.sort(x, axis), axis)` has the old order |
| Gives us masked values in a list or a Dask array | Fill them with NaN first |
| Computes from a masked array what NumPy would mask, such as a division by zero, and then sorts, joins, assigns or accumulates it | Pass `data.filled()`, and skip such results yourself |
| Makes or casts an array as big-endian, and needs it native | Cast it to a native dtype. It now keeps its byte order, and a view as another dtype sees those bytes |
| Needs a dtype's metadata after arithmetic or a join | Call `astype` with that dtype |
| Adds integers to a `Timestamp`, `datetime` or `timedelta` | Multiply them by a `timedelta` first |
| Changes an array in place by another package's, other than xarray's, pandas's or Dask's | Write `x = x + y` |
| Calls `detrend(x, overwrite_data=True)` and still needs `x` | Leave the keyword out |
| Writes into a spline's `x` or `t` | Assign a new array |

| Under a tight memory limit, if it | Then |
|---|---|
| Calls xarray's `interp`, `interpolate_na` or `rolling_exp` | Raise the limit, as [the libraries that workers import](../docs/memory.md#the-limit) now count |
| Reads chunks of over 16 MiB in part, deflated, with filters or in Fortran order | Raise it as the error says. Their copies now count |
| Applies a function whose result fits neither memory nor spill | Raise it as the error says. The function used to be called hundreds of times on each chunk |
| Fills over three quarters of `ulimit -d` with arrays | Give a `memory_limit` at least 200 MiB below the cap |

## Upgrading from 1df7273

1. **Upgrade scripts, nodes and disk servers together, and restart the nodes and servers.** The links' and the store's protocols have changed, and different versions refuse each other.
2. **Run `pip install` again on every machine.** Skerry now needs `deflate` and `threadpoolctl`, and `skerry[s3]` needs s3fs.
3. **Keep your stores as they are.** Old saves load with no conversion. New ones are in [format 2](../docs/store-format.md), which earlier commits cannot load.
4. **Look for your program below.** Skerry now refuses what it cannot know, and [names the argument by which you can say](../docs/limits.md#what-you-must-say).

| If a function that you apply | Then |
|---|---|
| Uses [an unlisted package](../docs/own-functions.md#packages-that-your-function-uses), or a module of yours that cannot be pickled or that the script has not imported | `sk.Mesh(..., imports=["name"])` |
| Relies on a change to such a package, or to a listed one's undocumented insides, or opens a library with ctypes | Do that in a function, and pass it as `setup=` too |
| Differs between processes on purpose, or must not also run in the script | `sk.Mesh(..., audit=0)` |
| Depends on the order of a set that it makes | Set `PYTHONHASHSEED` |
| Uses another program, a server or [anything else with no version](../docs/own-functions.md#a-function-that-reads-files), and you read its result in several parts | `persist()` the result first |
| Runs where only some machines have bottleneck, flox, numbagg, numexpr, opt_einsum, pyarrow or your locale | Install the same everywhere |

| If a dry run or an explained job | Then |
|---|---|
| Goes on after a write in a dry run's block | `sk.Mesh(..., dry_run=True, past_writes=True)` |
| Relies on a dry run's block to hold back its own changes to files. These now [raise, or really happen](../docs/explain.md#a-dry-run) | `sk.explain(job)` |
| Starts a thread in a dry run's block, beside a real mesh | `with mesh.as_default():` in the thread |
| Is explained, and opens S3, `disks://` or a cluster's store | `network=True`, or `--network` |
| Is explained, and uses a running pool or Dask client, or leaves results in the script's variables | `sandbox=False`, or `--no-sandbox` |
| Is explained, and its own code writes outside the current, home and temporary folders | Run it from a folder that holds its outputs |
| Asks a table of its results for the gaps, as `dropna` and `to_csv` do | Only print it |

| If your program | Then |
|---|---|
| Uses a new store of `skerry node` or `skerry store serve`, loads before anything has been saved, or saves in a folder whose parent is missing | Run `skerry store init STORE` once |
| Uses a folder store whose mount has come or gone since it was last used | The same, if the new place is right |
| Relies on two stores being joined when their disks meet | Load from one, and save to the other. What was joined earlier still loads |
| Has a host in its `file://` store | `file:///path` |
| Uses machines' own disks from an account with no name | Set `SKERRY_USER`, to the number if it has saved under that |
| Persists more from files than the driver's disk can spare | `sk.Mesh(..., store=...)`, or `persist(copy=False)` |
| Persists a dataset with a variable that cannot be read | `drop_vars` first |
| Reads a very large [source with no version](../docs/reading.md#when-a-file-changes), such as OPeNDAP, or a Dask array whose chunks share tasks | `unchanging=True`; to xarray's `chunk`, as `from_array_kwargs={"unchanging": True}`. Name a Dask graph's unlisted packages, such as s3fs, in `imports=` |
| Chunks a dataset that it opened before any mesh, [whose source cannot be told from another](../docs/reading.md#when-a-file-changes) | Open the mesh first |
| Takes every member of `sk.open_zarr(group)` for numbers | Leave out its dates, which it now includes |
| Appends to NetCDF 3 that is not your own file on a local disk, or to NetCDF 4 on a shared one with no locks | `xr.open_dataset(path).merge(new).to_netcdf(path)` |
| Keeps a delayed NetCDF write's template open through netCDF4, h5py or another program | Close a writer before `compute()`, and open a reader again after it |
| Stores values that their integer type cannot hold or that are packed to the `_FillValue`, or NaN with none | Give `encoding=` a wider `dtype`, or a `_FillValue` that no value takes |
| Writes in place what could not be kept whole | Give the result a new name, as in `y = np.sort(x, 0)` |
| Spills under `ulimit -d` | Raise that, or lower `memory_limit` |
| Has a `movement_limit` close to what it moves | Raise it. Up to twice the bytes may now move, to spare the busiest link |
| Calls SciPy after `sk.compat.enable()`, and needs a NumPy array back | `result.to_numpy()` |
| Has up to four workers on a busy Ray cluster, and each needs a whole core's memory | Give it a `memory_limit=` |

**Check these, which 1df7273 could get wrong,** and make them again if in doubt:

- NetCDF files that several machines wrote to NFS, and Zarr stores there that were written in parts of chunks.
- Zarr stores that were replaced in S3, and the consolidated metadata of their parents.
- Variables that were stored in too narrow an integer type, or read from HDF5 virtual datasets whose sources had gone.
- Arrays from a rewritten Zarr store behind `blockcache::`, or an fsspec cache with `compression=`.
- Results of `scipy.stats` for data with NaN under `SCIPY_ARRAY_API=1`, a grouped `any` of such data, and pandas tables that were assigned our scalars.
- With flox, `any` and `all` with `min_count`. `first`, `last` and `ffill` of big-endian times with gaps, and `hfft` and `irfft` along an empty axis.
- A dry run's figures for a job whose result was too large to keep, was only printed, or went to NetCDF.

**Last bits may change,** within [the stated tolerance](../docs/accuracy.md), and some results lie differently:

- Sums and products whose plan is now cheaper, and `einsum` of three or more operands.
- Sums of a large array that a reshape, flip, roll or concatenation has just moved, sums by group, `np.add.at`, and `cumsum` of a flattened array.
- `sin`, `cos` and `hypot` of doubles, and whole powers from 3 to 6. Extremes by group and running extremes count `0.0` as more than `-0.0`, as `max` does.
- FFTs of several axes, and unscaled ones in single precision. FFTs now have a tolerance of their own: a few `eps log2(n)` of the transform's norm.
- Factorisations of one matrix of over 64 MiB, and all that is built on them. The results are sharded, and eigenvectors and singular vectors may change sign.
- Arrays whose sides are within 30% of each other. `(n, n + 1)` and `(n + 1, n)` now lie alike.

Zarr and NetCDF files hold the same values, but their compressed bytes may differ.

## New since 1df7273

- **A lost machine costs only its own work.** Under `on_failure="recover"`, [replacements](../docs/recovery.md#what-a-lost-machine-costs) repeat its part while the other workers keep their arrays.
  A machine that turns slow is replaced in the same way. For this, workers keep logs in their spill folder, in at most a quarter of its free room.
  A mesh that meets many faults checkpoints more often.
- **A script can carry on after it has died,** with the same bits: [`sk.Mesh(..., resume="name")`](../docs/resuming.md).
- **Saves can outlive two machines or a rack,** by [`sk.save(..., copies=3)` and `--rack`](../docs/store.md#racks). Once a store has racks, as from Slurm's topology,
  older saves may show as `AT RISK` until repair has added a copy, which takes room.
- **A mesh outlives the head** of `skerry node`. On Ray, [small meshes borrow idle cores](../docs/clusters.md#sharing-a-cluster) while a large one waits,
  and one of up to four workers may start with two to a core.
- **[`skerry.scipy`](../docs/scipy.md)** runs filters, spectra, statistics, interpolation, labelling and sparse solvers on the workers.
- **The workers [share one large matrix](../docs/numpy-functions.md#linear-algebra)** in `cholesky`, `solve`, `inv`, `det`, `eigh`, `svd` and `qr`.
  An operation with no other plan may hold 1 GiB of each operand on a worker.
- **`explain` runs the job [in a sandbox](../docs/explain.md#the-sandbox)**, and shows each plan's busiest link.
- `x.to_device(mesh)` copies an array to another mesh. `save`, `load` and `open_zarr` take dates and durations.
- Zarr opens from web servers, and from buckets that allow no listing. `sk.to_zarr` takes `shards="auto"`. A Dask array keeps its chunks on the mesh.
- A slow download, a throttled worker, a full Slurm queue or error 524 from `flock` no longer ends a job.

## Faster since 1df7273

- **Saves and loads,** which use a few large compressed files for each worker. A small patch is read quickly, and a large store stays quick.
- **Zarr and NetCDF.** Workers decode and encode the usual codecs themselves, write compressed NetCDF, and read the headers for `xr.open_mfdataset`.
- **Everyday functions:** `sin`, `cos`, `hypot`, `%`, `//`, whole powers, histograms, `interp`, `searchsorted`, group-bys, resampling, cumulative sums, masks and `ffill`, which now keeps its operand's placement.
- **Loops over rows, columns and time steps,** small reads, and small writes through a view.
- **Stencils and reductions.** Halos travel while their stencil runs, and reductions and group-bys go [ahead of moves](../docs/placements.md#what-moves).
- **[Percentiles over windows of days](../docs/xarray.md#marine-heatwaves),** products with a sparse matrix, and `interp` and `sel` [at scattered points](../docs/regrid.md#to-observations).
- **Large meshes.** They start sooner, send small collectives together, and keep [one copy of a large replica](../docs/placements.md#what-moves) on each machine.

A few things cost more. A job that spills may write more. A whole level of a save's second dimension, such as `x[:, 0]`, reads more than it did. A large replica is slower to upload, to use at first, and to write over.
`open_mfdataset` waits for any work that the workers have. `bytes_moved` counts each hop, so it shows about twice the bytes for small collectives on a large mesh.

## Upgrading from before 1df7273

Earlier commits had bugs that could lose data or give a wrong answer with no error. [The journal](README.md#data-was-lost) lists each by its symptom, and
[by the commits that had it](earlier-changes.md).

**Your stores.** Start each server once with all of its `--data` folders, and run `skerry store verify`, which checks more than it did.
In `skerry store ls`, look for saves that went to an account's number (`~1234/name`) or were set aside (`skerry-kept/...`), and check whom you have shared names with.
If you run both systemd units, give the store's [its own account and secret](../docs/store.md#setting-it-up). Let no earlier commit write to a store again.

**Check these files.** If a Zarr store does not open, look in any `.skerry-draft-...` beside it before you delete that, as it may be the only copy.

- The outputs and caches of any job that you ran under `explain` or in a dry run.
- Whatever two programs wrote at once, or whose write met a Ctrl-C, a timeout, a paused or lost machine or a power cut.
- Whatever was written with `compute=False`, over its own source, or through a link, a cache, a path with `..` or an S3 name with `#`.
- NetCDF that was written with `mode="r+"`, by `engine="scipy"` with a scalar and an unlimited dimension, or under a name that `save_mfdataset` had twice. Look at the access lists of private files.
- Saves of xarray's objects, which kept no coordinates, and of dicts whose keys differ only by case.
- Files that were in a folder before it became a server's `--data`.

**Compute these again.**

- Results of your own functions, of `local_map`, and of work that spilled or relied on catching an error in the data.
- Arrays from a file that was replaced after it was opened, and datasets that were used after a selection of them was changed in place.
- Fits and trends, `pinv` and `lstsq` of `float32`, a `std` of data with little spread, products with a zero among large factors or a batch of sparse weights, and `power.reduce` and `arctan2.reduce`.
- Sorts and quantiles of `float16`, scalars that were stored in a narrower integer, and rows picked by number on a mesh axis of over 64 workers.
- Dates that had masks or time zones, or did not fit their unit, and NetCDF variables that end before an unlimited dimension does.
- Comparisons with the objects of Dask and pandas, a False from `equals` or `array_equal`, and whatever pandas made of our arrays and scalars.

**Change these lines.**

| Before | Now |
|---|---|
| A write to `np.asarray(x)` or `.values` | `np.array(x)`, as those are read-only |
| A write through a selection of a chunked xarray object | Assign to the object itself, as the selection is a copy |
| `map_overlap(..., boundary="reflect")`, not repeating the edge | `"mirror"` |
| A function that draws from a generator made outside it | Pass it seeds, or an array from `sk.random` |
| Relying on a refusal at `memory_limit` | `spill=False` |
| `skerry store OPTIONS ACTION` | Options go after the action |
| `deploy/skerry.sbatch` | [`cluster="slurm"`](../docs/slurm.md) |
