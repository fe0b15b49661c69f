# What a whole script spends, beside Dask

`benchmarks/archive.py` now times sixteen analyses from the start of Python to its exit, and checks each answer. It replaces that file's six analyses and `analyses.py`, which timed only the work.

## A small run

0.4 GiB on three cores of a shared computer, once each. Dask had zarrs, flox and only the first of its three settings, so its rolling windows are slower than a tuned run's.

| Analysis | Skerry | Dask | Analysis | Skerry | Dask |
|---|--:|--:|---|--:|--:|
| Climatology | 5.7 | 8.2 | Many variables | 6.5 | 12.2 |
| Anomaly | 7.6 | 10.7 | Small chunks | 4.4 | 3.7 |
| Quantile | 4.8 | 3.9 | Weighted | 4.1 | 3.2 |
| Resample | 5.1 | 5.3 | Windows, reduced | 6.4 | 25.5 |
| Rechunk | 4.8 | 4.4 | Quantiles by group | 6.9 | 5.5 |
| Rolling | 5.8 | 15.1 | `apply_ufunc` | 7.8 | 5.7 |
| NetCDF, reduced | 9.6 | 10.2 | Regrid | 6.7 | 5.3 |
| NetCDF, converted | 8.8 | 7.1 | Beyond memory | 8.9 | 11.5 |

The geometric mean is 1.16, and the least 0.73. At this size the fixed costs decide: xarray's import 0.6 s, the mesh 1.0, the first opening 0.9 and the exit 0.8.
Both NetCDF rows included xarray's loading of every installed engine, to guess one. The benchmark now names the engine.

## The small cures

- **A weighted sum asks only about its weights.** A sum that is taken before the last product differs from NumPy's only if it is then multiplied by an infinity. So if only the larger of two factors
  is summed early, `einsum` looks for infinities in the smaller. The file is then decoded once. Putting the whole question off would need a step that runs only on a condition, which plans do not have.
- **Small variables are written together,** up to 8 MiB a worker, or a sixteenth of its limit. Large ones gain nothing by it, and would have to fit at once.
- **zstd's level** has [an entry of its own](zstd-levels.md).

Seconds of the clock and of all processors, for three runs in one process, with two workers and 0.4 GiB. The old code ran first, tests shared the cores, and the new code has the round's other changes too.

| | Before | After |
|---|---|---|
| A weighted mean | 1.42, 1.03, 1.26; 2.6, 1.8, 2.2 | 0.46, 0.65, 0.56; 0.8, 1.1, 1.0 |
| The means of 24 variables, written | 3.24, 2.08, 1.94; 2.9, 2.6, 2.6 | 1.17, 1.18, 1.14; 1.7, 1.7, 1.6 |
| A copy, with zstd | 2.67, 2.88, 3.05; 4.8, 5.3, 5.7 | 2.60, 2.39, 2.25; 6.0, 5.6, 5.4 |
| Opening 6,579 chunks | 0.39, 0.17, 0.18 | 0.04, 0.04, 0.03 |

The copy's files were 2% smaller, but it shows no gain in processor time. This data allows only level 2, which saves little on it.
A NetCDF file of 300 variables is opened and read in 1.6 to 1.8 s, to Dask's 0.7 to 1.0.

## Not done

- **Starting the disk early** was not tried.
- **Freezing the garbage collector at exit** cut the exit from 0.83 s to 0.08. But a script's globals lie in a cycle with its functions, so they would no longer be finalised.
  A file or a shelf that the script had not closed could lose its last writes.
- **The first opening's imports** are xarray's. It loads every chunk manager, and Dask's imports `dask.array`, which imports sparse and Numba. A script for Dask pays the same.

## S3

64 chunks of 2.9 MB from the tests' server took 0.46 to 0.54 s through obstore, and 0.47 to 0.50 through s3fs. Three threads that only fetch and decode took 0.35 to 0.38, of which the server's own time is 0.3.
The first read through s3fs took 2.0 s, as each worker imports botocore.

With 30 ms added to each request, `xr.open_zarr` of one variable makes 16 requests in nine rounds, one after another. Six are xarray's, for metadata and coordinates. Ours are the listing, and two to check that
those have not changed. So about 0.3 s passes before the first chunk is asked for, which a peer that opens the bare array does not pay. The 731 chunks then took one request each.

## A second look at the fixed costs

Seconds for 0.75 GiB on three cores, of a machine whose load was 35 to 50, once each and in turn. Single figures move by a fifth. Dask had only its first setting, which flatters us in the rolling windows.
The answers of the third column were checked against NumPy.

| Analysis | Before | Earlier imports, cheaper blocks | And no needless imports | Dask |
|---|--:|--:|--:|--:|
| climatology | 11.0 | 11.1 | 8.7 | 15.3 |
| anomaly | 15.1 | 15.4 | 14.7 | 19.0 |
| quantile | 7.1 | 6.9 | 5.0 | 6.1 |
| resample | 9.8 | 7.9 | 7.7 | 9.9 |
| rechunk | 10.9 | 8.6 | 7.5 | 8.6 |
| rolling | 9.1 | 9.6 | 9.7 | 21.4 |
| netcdf reduced | 8.8 | 8.5 | 10.2 | 11.4 |
| netcdf converted | 10.6 | 10.5 | 8.7 | 9.6 |
| many variables | 10.1 | 11.5 | 10.9 | 20.7 |
| small chunks | 6.7 | 6.4 | 5.1 | 5.5 |
| weighted | 6.3 | 6.0 | 4.2 | 6.0 |
| windows reduced | 8.7 | 11.2 | 9.8 | 49.9 |
| group quantiles | 11.8 | 12.6 | 12.7 | 11.5 |
| apply ufunc | 12.3 | 10.7 | 11.3 | 9.7 |
| regrid | 8.8 | 9.6 | 7.5 | 8.7 |
| beyond memory | 11.9 | 12.6 | 12.7 | 20.8 |

Dask's time over ours has a geometric mean of 1.26, 1.27 and 1.41, and is at least 0.79, 0.86 and 0.86. **The target of 1.7, with none under 1, is missed.**
A second turn of seven, on a busier machine, gave the third column 1.09 and 1.13 for the quantile, 0.76 for small chunks, 1.39 for weighted means, 1.19 for the regrid, 1.24 for the rechunk, 1.03 for NetCDF converted and 0.84 for `apply_ufunc`.

| Change | What it gains by itself |
|---|---|
| The early agent imports zarr, and the script does so meanwhile. xarray's rolling module, which imports Numba, is patched only once it is used | Nothing that could be measured, as xarray then imports Numba through sparse |
| xarray no longer imports Dask, Pint and sparse to ask whether an array is theirs | 1.1 to 1.7 s of a weighted mean's 4.5 to 5.9, in three turns. It takes three patches that mend no bug. A group-by gains little, as flox imports them |
| Preparing a block of a user's function uses no file's name, so the watcher hears nothing | A block's fixed cost falls from 2.2 to 2.6 ms to 0.9 to 1.7 |
| Quantiles by group go to the workers as our own function, with no checks. This came after the table | 15.5 and 12.1 s became 11.8 and 10.3 |

**The patches that keep xarray from importing Dask, Pint and sparse were not taken.** They are on the branch `listing-imports`. They add three patches, and `.chunk()` would depend on what has been imported.
The third column and the second turn include them, so the product is nearer the second column, with its mean of 1.27.

The last change in the table was at first three times slower. It held a `functools.partial`, which such a function may not, so the work fell back to flox in silence.

What is left:

- **flox's import** takes 1.2 to 1.5 s, mostly in numpy_groupies. xarray imports it before we are asked anything, and Dask pays the same.
- **The exit** takes 0.85 s, or 0.22 with the collector frozen. That still could lose an unclosed file's last writes.
- **`apply_ufunc`:** each worker imports `scipy.signal` under the watcher, for 3 s, and the audit then imports it in the script, for 1.3 s. Dask's threads import it once.
- **zstd is the floor** of the regrid, the rechunk and the conversion. Level 1 would encode the regrid's chunks in 2.0 ms against 12.0, but 7% larger, and an anomaly's in 2.4 against 11.5, but 4% larger.
  A lab keeps its files far longer than it waits for them, so the limit of 2% stays. A compressor that is used again was no quicker than numcodecs' new one, and no other setting of the fast strategy kept the size.

### S3, profiled

Reading 1 GB with 30 ms for each request took 2.50 s to tensorstore's 1.70, and 5.2 s of processors to its 4.6. The server shared the three cores.
So about 0.45 s of the gap is the opening's nine rounds, and most of the rest is the processors' time. While chunks flow, decoding is the largest cost.
To stream each answer into a buffer that is used again saved 180,000 page faults in 0.7 GB, but only 0.2 s of processors, as Python then handles each piece, and it took longer by the clock. It was not kept.
Our two rounds of checks could be one, for 35 ms. The row stays at 0.68 of the peer.

## A third look: profiles at 2 GiB

Four cores of a Xeon whose load was 60 to 90, so that one run's processor time can differ from the next by a third. The benchmark now prints a *ceiling* for each analysis:
Dask's time over that of a script which only has xarray import what it needs, plus zstd's. Dask had the better of two settings. Each is one run, after the changes below, and its answer was checked.

| Seconds | Skerry | Dask | Speed | Imports | zstd | Ceiling |
|---|--:|--:|--:|--:|--:|--:|
| small chunks | 9.0 | 7.5 | 0.84 | 3.3 | 1.7 | 1.51 |
| weighted | 7.4 | 6.7 | 0.90 | 2.6 | 1.9 | 1.49 |
| quantile | 10.1 | 11.0 | 1.09 | 3.4 | 0.9 | 2.51 |
| apply ufunc | 21.4 | 24.2 | 1.13 | 3.2 | 1.9 | 4.77 |
| rechunk | 15.4 | 18.9 | 1.23 | 3.9 | 11.4 | 1.24 |
| netcdf converted | 13.5 | 17.1 | 1.27 | 3.5 | 4.3 | 2.21 |
| resample | 9.5 | 13.1 | 1.38 | 5.8 | 1.8 | 1.73 |
| regrid | 15.6 | 23.0 | 1.48 | 3.5 | 8.1 | 1.99 |
| group quantiles | 12.5 | 23.2 | 1.86 | 5.5 | 1.6 | 3.26 |

These nine were among the weakest before. Their geometric mean is 1.21, and **two are still under 1.** Four have a ceiling under 1.75, before any arithmetic.
The zstd column is for the default level, which our writers beat, and it leaves out NetCDF's zlib. At 0.1 GiB on two cores all sixteen gave 0.95 under a ceiling of 1.69, as our own start is then most of the gap.

| Change | What it gains by itself |
|---|---|
| No garbage collection in the first opening, or while a library that we patch is imported | The collector's time in a resample falls from 1.1 s to nothing. But the exit then has 110,000 more objects. In four alternating turns the work fell from 3.4 s to 2.8, and the whole only from 6.2 to 5.9, within the noise |
| A patch's source is found from its code's positions | For all the patches, 0.44 s becomes 0.05. A mesh's opening checks fewer, and gains about 0.1 s |
| A dense folder is not walked, and each chunk takes one `lstat` | 33 microseconds a chunk become 12, on the driver, while every worker waits. That is 0.5 s for the 26,000 small chunks |
| [A third setting of zstd](zstd-levels.md#short-matches) | An anomaly's chunk takes 28 ms for 48, and a regrid's 25 for 40 |
| The disk starts on each chunk of 256 KiB or more as it is written | The last sync of 800 MB takes 0.05 s for 0.46, in three turns of a bare loop. A regrid took 13.2 s for 14.4, within the noise |
| NetCDF's integers are cast into the reader's buffer, and the first plane of a shuffle is widened by vectors | The system's time in a monthly mean halves, from 3.8 s to 2.1. Unshuffling 147 kB takes 32 microseconds for 57 |

All but the disk's change together, in two alternating turns:

| Seconds | Before | After |
|---|---|---|
| regrid | 14.5, 14.1 | 11.2, 12.5 |
| anomaly | 18.9, 26.0 | 18.6, 17.3 |
| netcdf reduced | 11.7, 11.9 | 10.5, 10.9 |
| rechunk | 17.1, 17.6 | 17.2, 15.4 |

Where the workers' time went before these changes, by samples:

| Analysis | Decoding | The largest of the rest |
|---|--:|---|
| weighted | 75% | Nothing. It is at its floor, and loses by our start: 0.65 s of imports, spread thinly over 580 modules, and 0.2 s for the mesh |
| small chunks | 35% | Opening and checking each file 21%, and two copies 11% |
| quantile | 52% | The exchange and its transposes 23%, and the sort 12% |
| apply ufunc | 20% | The function 29%, importing SciPy 17%, and the guards of each block 13% |
| anomaly | 16% | Encoding 50%. The climatology is spread to full size in its own layout, 7%, and that is then moved |

Not done:

- **Importing for the audit while the workers run** would spare `apply_ufunc` about a second. It helps only a function that imports in its body, and the import could make the audit take that function for changed.
- **Workers could date a folder's chunks themselves,** which would end the driver's listing. But the driver's record is what lets a replay read a sparse array after the script has written to it.
- **Moving the climatology, and not its expansion,** needs the placement of a lookup to depend on what uses it.
- **S3** was not timed again, and stays at 0.68.

A wrong guess: that each plane of a shuffle could be widened in turn, which took 13 microseconds. Each would zero the bytes of the one before.

## All sixteen, on a quiet machine

`python benchmarks/archive.py --gib 2 --cores 8 --lanes 4` at b89f45ed, three times, on 32 EPYC cores that ran nothing else. Each figure is tuned Dask's time over ours, for the whole process, and every answer was checked.

| Analysis | Speed | Analysis | Speed |
|---|---|---|---|
| windows reduced | 2.41, 2.18, 2.37 | resample | 0.99, 1.05, 1.09 |
| climatology | 1.88, 1.98, 1.96 | beyond memory | 0.92, 1.04, 1.07 |
| anomaly | 1.49, 1.64, 1.81 | netcdf converted | 0.81, 1.08, 1.02 |
| many variables | 1.36, 1.53, 1.52 | quantile | 0.91, 0.97, 0.99 |
| netcdf reduced | 1.35, 1.50, 1.53 | rechunk | 0.76, 0.96, 1.08 |
| rolling | 1.31, 1.39, 1.60 | apply ufunc | 0.98, 0.90, 0.92 |
| group quantiles | 1.40, 1.18, 1.17 | weighted | 0.92, 0.91, 0.78 |
| regrid | 1.29, 1.03, 0.99 | small chunks | 0.81, 0.72, 0.75 |

The geometric means are 1.16, 1.20 and 1.22, under a ceiling of about 2.7. **The target of 1.7 is missed, and five medians are under 1.** The loaded Xeon above had flattered us.

### At 16 GiB

`--gib 16 --cores 16 --lanes 2` at caf81ea5, on the same kind of machine. **Each is a single run,** and every answer was checked. The two lanes shared one disk.

| Seconds | Skerry | Dask | Speed | Ceiling |
|---|--:|--:|--:|--:|
| rolling | 14.6 | 48.0 | 3.30 | 3.83 |
| windows reduced | 11.1 | 29.3 | 2.65 | 5.80 |
| netcdf reduced | 12.0 | 28.2 | 2.35 | 8.52 |
| many variables | 14.1 | 23.7 | 1.68 | 4.89 |
| regrid | 16.3 | 25.6 | 1.57 | 2.56 |
| anomaly | 41.1 | 56.6 | 1.38 | 4.13 |
| quantile | 19.5 | 25.2 | 1.29 | 6.56 |
| apply ufunc | 29.8 | 37.3 | 1.25 | 13.25 |
| group quantiles | 14.6 | 16.7 | 1.15 | 3.94 |
| netcdf converted | 26.2 | 29.9 | 1.14 | 2.77 |
| weighted | 6.5 | 7.0 | 1.08 | 2.22 |
| resample | 8.6 | 9.0 | 1.05 | 1.87 |
| rechunk | 25.9 | 21.4 | 0.83 | 1.71 |
| climatology | 20.5 | 16.9 | 0.82 | 3.81 |
| beyond memory | 64.6 | 41.4 | 0.64 | 3.08 |
| small chunks | 13.7 | 8.6 | 0.63 | 2.85 |

**The geometric mean is 1.28, where the target is 2, and four are under 1.** Dask's third setting filled the disk in the rechunk and the conversion, so those two may flatter us.
The climatology had twice Dask's speed at 2 GiB. It and the quantile were the first to run on the new machine, but the cause of its fall was not traced, and nothing was profiled at this size.
