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
