# What changed before 1df7273, and what each fix cost

These sections were most of the changelog, which had grown to 7,100 words. It now gives [the kinds of data to check](../CHANGELOG.md#upgrading-from-before-1df7273),
and this entry keeps each case under the commit that had it. The costs and refusals are those of the time. The manual has the ones that still hold.

## If you used 212931b or an earlier commit

An outside check of that commit found ways to lose data and to get a wrong answer with no error. [The journal](README.md#bugs) has each,
and [the open bugs](../docs/known-issues.md) those that remain. Upgrade the nodes together with the scripts.

**Check these files, and write them again if in doubt.**

- The output of any script that you ran under `explain` or in a dry run. It may hold NaN, or be longer than it should be. A `save` from
  another thread at that time, or of arrays that an explained function had cached, may have saved nothing.
- A Zarr store or NetCDF file that two jobs wrote at once, or whose write met a Ctrl-C, a timeout, a paused or lost machine or a power cut.
  So too one that was written in place over its own source, or through a link, a path with `..` or an S3 name with `#`.
- A NetCDF file that was written with `mode="r+"`, which dropped its other variables, or with `compute=False`. Look at the access lists of private ones.
- Saves: run `skerry store verify` again. It used to pass a store whose copies or records were all on one machine. Names in one save
  that differ only by case overwrote each other on some file systems, and `sk.save` of an xarray object kept no coordinates or attributes.
- Files that were in a folder before it became a server's `--data`, and the mode of that folder.

**Compute these results again.**

- Those of a function of yours on the workers, if it caught exceptions while a worker died or was cancelled; changed an argument; drew from a
  generator made outside it; looped over a set; or used a setting, a variable of the environment or Numba code that the script had changed.
- Those of a function that needs whole chunks, if it was a `numba.guvectorize`, came after `ffill`, or went through `from xarray import map_blocks`.
  Coordinates that `map_blocks` changed were dropped.
- A dataset that was used after one of its selections was changed in place, as by `winter -= 273.15`.
- `polyfit` over dates or of high degree; `pinv` and `lstsq` of tall `float32` matrices; the `std` of large `float32` groups with little spread;
  products that had a zero among large factors; and products with a batch of sparse weights.
- Rows picked by number, as in `y[-1] - y[0]`, on a mesh axis of over 64 workers.
- Anything that relied on `try` around `cholesky`, or stored a scalar in a narrower integer.
- Arrays from a file that was replaced after it was opened or persisted, or opened by a bare name in a loop that changed folder.
- A `local_map` whose ranks may have called collectives in different orders, or a job whose machines had different checkouts.

**If you share a cluster or folders,** colleagues could read some closed saves, and could get code run as you through Ray or a file in the current folder.
With both systemd units, everyone had the disk servers' rights: give the store's unit [its own account and secret](../deploy/skerry-store.service).

**What the fixes cost, and what is now refused.** The main job takes as long as it did, and analyses that write a large store
[up to 1.7 times as long](what-the-fixes-cost.md).

- Every write of Zarr or NetCDF is drafted, synced and then published under a claim. It needs room for the old and the new, and took
  about three times as long for 400 MB on a local disk. Of two appends at once, or two writes that both found no store, the later is refused. Ctrl-C waits while a write is published.
  Names that begin with `skerry-new-`, `skerry-old-` or `skerry-undo` are not litter. A delayed NetCDF append copies the file. A writer that is killed as it
  publishes holds up those on other machines for 20 s.
- Also refused: `mode="w"` through a link to a folder that is not Zarr, a template over what may be its own source, an append to a file that another program has open, a
  colleague's link to a place that they could not write, and a write that would copy a closed store's metadata into a shared group.
- A dry run's block may not write or change real arrays, and its arrays may not be written outside it. A stand-in ends with its explanation.
  In either, and in processes that are started meanwhile, xarray replaces no file, even with NumPy's data: write your table of sizes afterwards.
- `persist()` of what comes from files takes a checkpoint, if the mesh has a store. Without one, `release()` returns False while a large persisted array lives.
- Chunked NetCDF is read in a second process on each worker, at about half the speed. A file that gives nothing for 22 s as it is opened raises.
- A new cluster saves nothing until every host in `--head`, and two machines, have been up together. A folder holds one kind of store.
  Silent disks are waited for longer, though still for under 30 s. A machine under two addresses is refused. The records of saves have gained fields, and old saves still load.
- Functions run in a snapshot of the script, which adds about 3 ms to a call. One is refused if it draws from an outside generator or iterator, or needs an
  import that would harm a file. Variables that look like credentials stay on the driver. Workers must have the driver's own source of Skerry.
  Filters of warnings now reach them.
- A selection of an xarray object that has chunks is a copy, as with Dask. `interp` of `float32` gives `float64`. `cholesky`, and `inv` or `solve` of one matrix, wait for their result.
  The last bits of `dirichlet`, `multivariate_normal`, fits, and some products have changed.
- On a worker, `sk.sin(block)` and the like are NumPy's work, where each worker used to start a mesh. A cancellation waits for the end of a `try` that has a bare `except:`.
- Printing a small array of a failed or closed mesh raises. Programs that a function started end with the mesh. With no store, a large `asarray` is copied to the driver's temporary folder.

## If you used 650ea22

That commit had the first of those fixes. [Later ones](README.md#bugs) mended what follows, in 212931b too.

**Compute these again.** Trends through short records with gaps; a tiny `std` of large maps; `polyfit` with an `rcond` of 1 or more, or a complex covariance;
anything from masked dates, whose masks were dropped; and work that relied on a `try` around `inv`, `solve`, `svd` or an index. So too a function of yours, if the
script had set options or constants of a package that it uses, and sorts, scans or stencils that spilled to a disk which has since proved faulty.

**Writes.**

- A local Zarr store is replaced by exchanging folders, so the new one is another folder with the same rights. `to_netcdf` runs on a thread, and one script's writes of NetCDF take turns.
- A file system that is silent for 20 s raises. A write whose publishing had begun is finished at the thaw.
- A script that is killed on another machine while it deletes chunks in S3 blocks that store, until the lease that the error names is deleted.
- Now refused: values packed for a store that has been replaced, a member in the other version of Zarr than its group, an append to a NetCDF file that is open for
  writing, and files that your umask would close to the others who write in their Zarr group.

**Your functions.**

- A changed setting that cannot be sent is refused, and so are large replicas that differ. Workers pass over a colleague's stray modules in a notebook's folder.
- A call that may fail on its data, such as `inv` of a batch, is tried at once if a `try` is ready for the error. It then does its work twice.

**The store.**

- If two stores were joined and both had a name, the earlier save is at `skerry-kept/...`.
- A folder that a colleague puts in the place of a Zarr store, as it is being replaced, comes back as `NAME (moved ...)`.
- With no store, `persist()` of what comes from files copies it to the driver's temporary folder, at about 1.4 s a gigabyte.

**Memory.**

- Reshapes, sorts, thick rolls, `x + x.T` and writes in other chunks free their source as they go. They take 1.1 to 1.9 shards, and up to three times as long.
- More workspaces are counted, so a job that used to pass its limit may now spill or be refused. Statistics that need flox count it as 128 MiB, and `.dt` counts pandas as 32.
- If the spill disk fills, new results raise `StoreError`, and finished ones are kept. An array from a file may be given up to make room, with a warning.
- Spilled sorts, products, stencils and assignments make more passes, to notice damage. A function's result that passes the limit is spilled, where it used to be computed again for every tile.

## If you used 8863be6

[Further readings](README.md#bugs) found what follows. Most of it is in the earlier commits too.

**Check these files.**

- The outputs of a job that used joblib, or left a pool's tasks or a thread unfinished, under `explain` or in a dry run. So too its joblib cache, and its empty markers of finished work.
- Whatever was written with `compute=False`, if another program wrote there before it was computed, or a timeout or Ctrl-C ended `compute()`.
- A Zarr store that was replaced while the mesh recovered from a paused machine, and then written to again.
- A store that was filled with `region="auto"` while another program replaced it, and an Icechunk repository that an explained job commits to.
- A NetCDF file that `engine="scipy"` wrote with a scalar and an unlimited dimension. The scalar lies over its second record.
- Parquet files, SQLite databases and files that were already open, if an explained job writes to them.
- Saves: run `skerry store verify` if you have served a restored backup of a store with several `--data` folders on the store's own machines, or saved while a store's file system was unmounted.
  Look at who may read a name whose sharing was changed with two releases.
- Saves on a cluster's own disks, if a job began afresh while home folders or the site's accounts were away. `skerry store ls` shows any that went to an account's number, as `~1234/name`.
- A delayed write that was computed more than once under a Dask `Client`, which could hide its failure. And whatever an explained job writes through Arrow, or to a `tar` or zip archive that was already open.
- A Zarr store that was appended to through zarr's `CacheStore`, `simplecache::` or `filecache::`, and a NetCDF 3 file that one `save_mfdataset` named twice.
  So too an SQLite database that an explained job attaches, and times that a delayed write put in a template whose units had been changed.
- The old files of a `save_mfdataset(compute=False)` that raised, and a store that a delayed write replaced while `map_blocks` had it as an argument.
- Saves: run `skerry store verify` if you have given one store's drive to another store, or rolled a server back.

**Compute these again.**

- Arrays from a file that was replaced after it was opened through fsspec, obstore, Kerchunk, HTTP or another of xarray's engines.
- A NetCDF variable that ends before an unlimited dimension does, unless that is its first.
- `apply_ufunc(vectorize=True)` of a function that returns masked values, which became 0. And a scalar that was stored in a narrower integer through `flat`, `initial=` or a list.
- A matrix product that spilled, which could lose blocks if libraries had taken much of a worker's memory.
- A function of yours that relied on a patch to NumPy, pandas or xarray, on arrays that are views of one another, on `is np.nan`, on `os.putenv`, or on a Numba function's options or constants.
- A job inside an `except Exception` that carries on, if it relied on an error from a result that it never read.
- `==`, `!=`, `equals` or `identical` between one of our arrays and one of Dask's, and `np.array_equal` of DataArrays of over 64 MiB. They found a difference where there was none.
- Arrays from a file that was replaced as it was being opened, and a dataset's scalars if its store was later removed or replaced.
- A variable of a million dates or more, or one that `decode_cf` decoded, if some lie outside 1678 to 2262 or are finer than its unit.
- A function of yours that catches every exception and imports a package, if you had pressed Ctrl-C earlier on that mesh. And one that relied on `is` with a package's constant, on a singleton's settings, on the bytes of a big-endian array, or on a `WeakSet`.
- `==` with one of pandas's scalars, such as a `Timestamp`, on an array of numbers.
- `np.power.reduce` and `np.arctan2.reduce` of floats, along any axis but the last.
- Comparisons and differences of dates with a timestamp that has a time zone. And xarray's `equals`, if it said False for large numbers that were held as objects, or for the result of a function that fails.
- What pandas made of our arrays: `isin`, a mask in `iloc`, and `==` with a single date or with dates in nanoseconds.
- A function of yours that used Pint units that the script had defined, Matplotlib's epoch, or an array that was changed in place after Numba had compiled it in.
- Arrays from a store that changed after it was opened, if it was zipped, behind a cache, or read by a Dask array that you moved to the mesh.
- A function of yours that was given or held a dataset of plain xarray's, and a persisted dataset's variables that had no chunks, if their file was later replaced or removed.
- Tables of pandas's that were made of our scalars and had a NaN among them, and `isin`, `replace` or a mask with a list of our scalars.
- A function of yours that relied on a named tuple, or the like, that the script had replaced in a package.
- A load from the one server that could be reached, if a change of the voters had been cut short. It could give an older version. Upgrade the scripts and the servers.

**What it costs, and what is now refused.**

- Spilled work is checked as it is written. It takes up to twice as long. A mesh that recovers onto a full spill disk raises `StoreError` until there is room.
- With no room in a store, `persist()` copies up to 1 TiB to the driver's disk, where it used to stop at 16 GiB.
- A job inside an `except Exception` that carries on waits at each call that may fail on its data, and does that call's work twice.
- A remote NetCDF file takes one more request for each read. It is refused if its server's ETag or date changes, or if it was opened by `version_id=`: put `?versionId=` in its name.
  A variable with two unlimited dimensions is read a row at a time.
- Delayed writes are made one after another, on the thread that computes them. One is refused if its template has been replaced, or if it would overwrite the source of a variable of Dask's.
  An unfilled template in a bucket or on NFS holds an empty draft as its mark, without which it is not filled. A NetCDF template keeps the old file in `skerry-old-file-...`, which is not litter.
- A script that is killed as it deletes chunks in S3 now blocks only those chunks. Its lease stays, with a name that ends in `-late`.
- Trends through values near 1e305 are finite. Very sparse series of values under about 1e-296 keep fewer digits.
- A save is refused in a folder that another person made in a place such as `/tmp`, if your umask would have kept them out. So is another person's link as a Slurm job's log.
  On `disks://`, a name and the list of its readers may take 64 KiB.
- Among over 170 workers, small all-to-alls go in phases.
- Under a time limit, long chains are sent in short batches, which fuse less and can spill about four times as much.
- The last bits of trends with gaps, of the `std` of large maps, and of tall `qr` and `lstsq` on one worker have changed. `svd` of an infinity gives NaN, where it could hang.
- Opening a dataset checks it once more, and reads its scalars. Times that do not fit xarray's unit raise.
- A delayed NetCDF write is refused if another program has changed its variables.
  Dask's workers must be able to import Skerry, to write their variables beside ours to NetCDF.
- A server that is down, or a bucket that refuses, is waited for 15 s before a save that needs it fails. A mesh whose store has been renamed or emptied must be opened again.
  After an upgrade, give a server all of its `--data` folders once; to restore a backup on fewer drives, delete its file `folders`. A folder that has lost its roster makes it again. `verify` also checks a save's Zarr metadata.
- With the umask 027, a save is refused in a colleague's folder in a place such as `/tmp`, if that has another of your groups.
- A recovering mesh waits for a Slurm job's epilog before it submits another, if Slurm does not say why the job ended.
- Each save reserves its place as it is called, which adds about 30 ms on three disks. On a cluster's own disks or with a store's secret, a job that has a `USER` but no account must set `SKERRY_USER`.
  `skerry store` fails for a `file://` folder that is missing, and `verify` for a name that only its owner may look at. `repair` recovers a store that has lost every roster.
- A delayed NetCDF write is refused if its variables' packing has changed.
- A date that has a time zone is refused in arithmetic with an array. The last bits of a large group-by of all dimensions may have changed.
- Ray no longer builds a `uv` project's environment for us: its machines must have Skerry installed.
- Workers read beneath fsspec's caches, so each pass fetches its chunks again. A cache that has old coordinates is refused, and one that is not zarr's or fsspec's cannot change a store.
  `save_mfdataset(mode="w")` refuses a path that is named twice.
- Each disk of a store has one or two more small files, which earlier versions pass over. Servers mend a record that gives an input/output error. Removing a name also removes the folders that its link leaves empty.
- Tall `qr` and `lstsq` count their block of rows, so with `spill=False` a very wide matrix can be refused under a small limit.
- Applying a function stamps the files of any dataset that it holds, which took 1.5 s for 80,000 chunks.
- A table of pandas's waits for our scalars as it is made, and work on columns of objects takes longer.
- `to_zarr(mode="w")` is refused over a store of saves, and so is a store's URL that has been through `Path` or names `localhost`.
- A name is refused while its only record that may be current is damaged, and so is a change of the voters. Loads are refused if a change was cut short and most of the new voters are away.
  Both clear when the disks return, or with `repair --forget`. `repair` also recovers a store that has lost most of its rosters, and refuses disks that have no save in common, or chunks of a later save than their records. Upgrade every server first.

## Added

- `mesh.cancel()`. It and Ctrl-C stop the workers, where Ctrl-C used to end only the wait. What was cut short is computed when it is next needed.
- With `on_failure="recover"`, a link that comes back costs no reload, and a long job checkpoints by itself.
- The slowest of the machines that are granted become the spares, and a large `load` puts ranks where their chunks are. A mesh logs where its time went as it closes, and names slow machines there.
- A log file or a batch job's output gets a line every 30 s, with the running line of the script and how far it has got.
- What does not fit in `memory_limit` is spilled to disk. `spill=` names the folder, `spill=False` refuses as before, and `stats().bytes_spilled` counts.
- `encrypt=`, which is on by default, encrypts array traffic between machines. Control and disk links always use TLS.
- After `sk.compat.enable()`, xgcm, xrft, flox, xeofs, xskillscore, climpred, xarray-regrid and xclim run on the workers, and so do `dask.array`'s functions and `dask.compute`. Installing or importing Skerry changes no other package.
- xarray's `.values` and `to_dataframe` read any array that the driver can hold. A Dask `Client` may open files and run delayed writes, a data set may hold Dask's arrays beside ours, and `map_blocks` takes a template without chunks.
- Pictures use xarray's names for dimensions, and a traceback through xarray ends at your line. A mesh's card links to the live page, which keeps a history.
- `sk.explain(...).schedule` shows the stages and collectives that would run.
- `help()` on any function gives its parameters, an example, and what it places and moves.
- Chunks are kept as labels: `.chunks` reports them, `to_zarr` writes them, and `map_blocks` runs once for each. Arrays have `rechunk`, `compute` and `persist`.
- Arrays of `datetime64` and `timedelta64`, and products with a sparse matrix.
- The workers write Icechunk, and NetCDF that has no chunks.
- `sk.register_rule` adds an operation from outside the library, and `sk.testing.check_rule` checks it.
- `sk.Mesh(shape, cluster="slurm", job={...})` runs a mesh as a Slurm job of your own, and `spares=` holds machines in reserve.
- On Slurm, a mesh checkpoints before its job's time limit and carries on in the next job. `job=` takes `prologue`, `python`, `ports` and `output`, a site can set defaults in `slurm.toml`,
  `spill=` may name the nodes' variables, and there are `mesh.job_script()` and `mesh.time_left`.
- The rest of NumPy's `Generator`, and arrays of bounds for `integers`.
- `flags`, `base`, `may_share_memory`, `shares_memory`, `asfortranarray`, and `order=` and `casting=`.
- Types that Pyright accepts, and tracebacks that end at your own line.
- On Ray, later meshes wait behind one that has waited for 10 s, so small ones no longer starve a large one.

## Changed

- `skerry store` has a subcommand, with its own `--help`, for each action. Options go after the action.
- Products of any orientation, `einsum`, pads, scans, windows, group-bys, least squares and users' functions join stages, so they stream from files and work in place. Some products' last bits differ from before.
- A selection reaches its file or saved array through resamples, anomalies, trends, rolling means, differences and users' functions. `sk.load` reads nothing until the array is needed, or `mesh.wait()` is called.
- A loop of stencils that assigns to `t[1:-1, 1:-1]` works in place, and a total over the turns of a loop no longer holds every turn's array.
- A statistic of a file that takes several passes, or whose totals are large, is computed a few columns of chunks at a time, so it reads less and seldom spills.
- A result is written to Zarr a few columns of chunks, or a few rows, at a time if it would otherwise be spilled. A sum over levels or a coarser grid is written as it is computed.
- `x @ x.T` moves its data once, and a bootstrap of whole maps copies each once.
- Time-stepping loops over several fields work in place, and a long loop of small work starts sooner.
- A result is laid out where it is wanted if that saves moving it, and a file is read again rather than spilled.
- A worker that has several cores shares a large stage's tiles among them, with the same bits. A local mesh divides the machine's cores among its workers, unless the machine has Slurm and the script is not in a job.
- Means and deviations over time, the totals of tall matrices, weighted sums and `nan_to_num` are up to five times as fast, and a long loop's first call up to three times.
- Stages run as compiled loop nests, reductions and short products included. The code is kept between runs in `~/.cache/skerry/loops` (or under `XDG_CACHE_HOME`), which may be deleted at any time.
- Medians and quantiles of groups no longer make each worker import flox, which took it past `memory_limit`.
- xarray's `to_zarr(mode="w")` keeps the old store until the new one is whole. `unify_chunks` gives views, as it does for NumPy's arrays.
- Linear `interp`, and medians and quantiles of groups, no longer make each worker import xarray, SciPy or flox, which took it past `memory_limit`.
- A `float32` mean of groups of up to 128 terms is added up in `float32`, as NumPy's is, which halves the memory of a climatology's totals.
- Workers read ahead and write behind, so that waiting for a disk or an object store overlaps with computing.
- Files are joined without being read even if their lengths are not whole chunks, their chunks differ, or `preprocess=` has sliced them or given each the same formula.
- The variance of `float32` takes one pass, so its last bits differ from before. Trends with gaps, `coarsen`, histograms, a short `ffill` and `interp` along time stream from files. Along a dimension without labels, `to_zarr` writes chunks of a few MiB, and not of 128.
- A function given to `apply_ufunc`, `apply_gufunc` or `map_overlap` gets exactly the chunks that you asked for. It is no longer tried on made-up data to see whether it is elementwise, and a dtype that a trial suggests must be confirmed by each result. `map_blocks` passes `block_info`, and gives an operand of one chunk to every call.
- Workers run your own modules as the driver has them, after edits, reloads and changed settings, and from the driver's folder. An installed package that differs is refused.
- With dates and durations, a keyword that is not handled exactly is refused.
- Slurm jobs are submitted with `sbatch`, so `job=` takes its options. A script that `srun` started gets a mesh, a slow Python is waited for, and SIGUSR1 and SIGUSR2 no longer end the workers.
- The head's `skerry node` no longer uses a whole core on a large cluster, and workers under it run at ordinary priority.
- `memory_limit` is never more than a cluster gave. With no mesh open, the first array takes two cores on a login node, and only the job's cores and memory inside a job.
- Work runs in stages, a tile at a time, and writes over arrays that are no longer needed. `x += 1` and a save take one shard.
- Sums are pairwise, and short products have a kernel of their own, so last bits differ from before.
- `sk.load` reads when the array is needed, and may read it again. A damaged chunk raises then, and not at the call.
- An array that is dropped unread is never computed, and some refusals for memory come at the next wait.
- `sk.asarray` and `to_numpy` pass through shared memory on one machine.
- A selection of a formula or a reduction decodes only its own chunks. The variables of a Dataset share a pass, a large saved array is streamed, and `explain` shows bytes read and spilled.
- `x = f(x)` along a split axis takes under 1.5 shards for sorts, FFTs, gufuncs and permutations of long rows.
- An array of up to a quarter of a shard may be put whole on a worker, where the limit was 64 MiB.
- Slices and transposes of sliding windows are reduced by the fast rolling kernels.
- On Ray a mesh is a placement group, so Ray decides who runs next. Ray's own links use TLS. `deploy/skerry.sbatch` is gone.
- On a cluster, `memory_limit` asks for that much, up to a worker's whole machine.
- Running a notebook's cell again closes the mesh that it opened before.
- Saved names belong to their owners, and `sk.share` lets others read them. Old stores still load.
- `skerry store serve` makes a two-copy store with no Ray, at `store="disks://..."`.
- Saves and loads go around a slow or full disk, and a disk server may have several folders.
- `print`, f-strings and notebooks give the values of a scalar or a small array.
- `np.asarray(x)` and xarray's `.values` are read-only, where a write to them was lost. Use `np.array(x)`.
- A write through an index that is out of bounds raises on its own line, and leaves the array as it was.
- `map_overlap`'s `"reflect"` repeats the edge, as Dask's does. The old behaviour is `"mirror"`.
- A function that is applied on the workers may not draw from a random generator made outside it.
- `memory_limit` counts the workspaces of FFTs, LAPACK and sorts, and may be text such as `"4 GiB"`.

## Fixed

- A mesh no longer takes a machine with less than its `memory_limit` while enough larger ones exist, nor gives up a Slurm job that it has just moved to.
- A rechunk that is larger than the machines' memory no longer reads all of its spill for each chunk that it writes.
- After a Ctrl-C while xarray was first being given one of our arrays, a failed write could leave fill values.
- `sort`, `unique`, `isin`, quantiles and histograms of `float16` with many `-inf` were wrong on processors with AVX-512, where NumPy's own sort is.
- A scalar's `** 0.5` and `** 2` give what NumPy's scalars do for `-inf`, `-0.0` and booleans. `ptp` of small integers into a wider `out` no longer wraps. A bad `kth`, a bad `mode` of `choose` and a fractional length of a Fourier transform raise, as in NumPy.
- Ctrl-C in xarray's `to_netcdf`, or in `close`, could hang for good. A write with small chunks decoded its source up to twice. A small view of a dropped array could keep all of it in memory.
- A median of zero has NumPy's sign. A misspelt `kind` of sort raises, and so does `x.flat[True]`.
- An agent that cannot start, or that leaves by itself, says why in the error: no free port, say, or the signal that killed it.
- A script that ignores `SIGCHLD` can open a mesh. On Slurm or a plain Ray cluster, a slow first import no longer fails the start.
- An array from a file is no longer lost when a save of another and a shortage of memory both come before it is read.
- A save after a reshape takes about one shard, where it took two. A dry run counts what the load of its own save would move.
- Reading an array that is over `memory_limit` no longer computes or loads it again for every tile.
- A chunk that vanishes from under a selection of xarray's raises, where it was read as the fill value.
- Under a tight limit, dropping an array that did not fit could free another that was live.
- A colleague's symbolic link in a group's store cannot make your save remove or change anything outside it.
- A loaded array keeps its version under a suspended driver and on a full disk, and that version is repaired. Ctrl-C leaves no pins or checkpoints,
  and a loop over many versions of a name no longer keeps them all. `skerry store ls` shows old versions, and takes a cluster's address.
- An array that could not be read because a disk was silent can be read once it is back.
- One person's records, links or calls cannot stop `skerry store serve` for the rest, and nobody can pin a save that they may not read.
- A save that cannot fit is refused before it writes, a large one does not wait for the old version to go, and a disk's hiccup no longer leaves the copies uneven.
- Damage to a spilled array is seen by every read of it. Time series from spilled maps keep within `memory_limit`, and are many times faster. Spill does not run out of open files.
- A write to Zarr or NetCDF that fails leaves each element old or right, and no new file that opens. A failed append leaves the old length. A folder that the workers do not share is refused.
- `to_zarr(overwrite=True)` deletes nothing but an array's own files, and a store is not cleared before it has been read.
- `dask.array.store` keeps to its region and its step. NetCDF's `least_significant_digit` is applied, and complex NetCDF is read.
- A signal's handler that interrupts a call to Skerry is refused the mesh, where it could hang the script or hide an error.
- Pint's units, and those of any other wrapper, are never stripped.
- A node's folders are private, a full store can be emptied, and a group can share a folder.
- A suspended driver blocks nobody's save, and a hung file is reported within 30 s.
- Bytes that are damaged between machines are never computed with or saved.
- The driver unpickles nothing from the cluster, so one user of it cannot run code in another's account.
- A function may wait for a subprocess that computes, and a cut in MPI's fabric is always seen within 30 s.
- `save` and `load` work with zarr 3.5, and so on Python 3.12 and 3.13.
- The default memory limit heeds version 1 control groups.
- Wrong answers from `uniform`, `choice`, `multi_dot`, `einsum`, `copyto`, `union1d`, `list * x.sum()`
  and comparisons with other objects.
- Negative lengths and more than 64 dimensions raise at the call, and no longer fail the mesh.
- Ctrl-C is not lost if the mesh fails during a save.
