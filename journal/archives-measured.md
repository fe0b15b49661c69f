# Archives, measured beside Dask and b86cd0c

All times are from an otherwise idle 32-core AMD EPYC VM, whose host has other tenants. Skerry's two commits took turns three times, and
each range is of those three runs. Dask ran once.

## Sixteen analyses from Pangeo's users

Each has 2 GiB decoded, or 4 for the first six, on a 2x4 mesh whose limit is a fifth of 2 GiB: 51 MiB a worker. Dask has 2 GiB a worker. Four
analyses ran at a time, on eight cores each. One passes if it gives Dask's answer, no worker grows by more than the limit and 64 MiB, and it
decodes and spills little more than its nature needs. **At 7d26df4 all sixteen passed in every run. At b86cd0c none did.**

| Seconds | Dask | b86cd0c | 7d26df4 | Most that a worker grew, MiB | Archives decoded, spilled |
|---|---|---|---|---|---|
| Means of squares | 5.7 | 5.8 to 6.8 | 2.5 to 4.3 | 76 | 0.5, 0.04 |
| Eulerian mean | 22.4 | 6.4 to 9.3 | 2.8 to 3.8 | 45 | 1, 0 |
| Vorticity | 7.5 | 5.1 to 6.4 | 2.3 to 4.1 | 56 | 0.5, 0.02 |
| Isentropic wind | 7.0 | 3.2 to 4.2 | 2.2 to 3.2 | 61 | 0.5, 0 |
| Summary | 17.1 | 5.4 to 6.9 | 2.7 to 3.9 | 37 | 1, 0 |
| Regrid | 4.8 | 4.2 to 6.4 | 2.1 to 2.3 | 52 | 0.25, 0 |
| Monthly means of 730 files | 35.5 | 8.9 to 14.6 | 8.4 to 14.3 | 68 | 1, 0 |
| Those files to series | 24.1 | 12.0 to 17.3 | 10.8 to 15.5 | 109 | 1, 1 |
| Stations | 2.9 | 2.3 to 3.9 | 1.0 to 1.3 | 27 | 1, 0 |
| Regional means | 7.9 | 3.8 to 5.9 | 2.9 to 4.9 | 41 | 1, 0 |
| County means | 3.9 | 6.4 to 7.0 | 2.7 to 3.3 | 36 | 1, 0 |
| Standardised anomaly | 34.6 | 5.5 to 9.1 | 4.3 to 6.6 | 60 | 1, 0 |
| Detrend | 12.8 | 10.0 to 13.9 | 4.3 to 6.0 | 77 | 2, 0 |
| Teleconnection | 7.1 | 4.7 to 6.4 | 1.8 to 3.8 | 48 | 1.22, 0 |
| Smoothed climatology | 16.8 | 9.3 to 10.3 | 5.1 to 7.1 | 48 | 1.06, 0 |
| Monthly percentile | 6.4 | 8.2 to 11.7 | 5.5 to 6.4 | 90 | 1, 1 |

The host was busy for five of those six runs, and the monthly percentile was then only level with Dask. Regional means had a median of 4.5 s against
b86cd0c's 3.9. In a quieter sitting an hour earlier, every median beat b86cd0c's, with regional means at 3.1 to 3.4 s against 4.0 to 4.3, and the
percentile took 5.6 to 6.8 s against Dask's 7.7. The two analyses of 730 files are no faster than before, since most of their time is xarray's.

At real size, in dry runs on 4x4 under 4 GiB, the thirteen that need no spill are planned with `spill=False`, and the percentile spills its archive
once. Means of squares decode 0.75 archives where 0.5 would do. The two of NetCDF files were not planned at that size.

## Six analyses with ample memory

`benchmarks/archive.py --gib 4 --cores 16` at 1a6d9cd, one analysis at a time. Dask has the best of five settings with flox, bottleneck, zarrs and
`dask-array`. Those were chosen in an earlier sitting, two analyses at a time, which also compared the answers and timed zstd alone on the input and the result.

| Seconds | Codec | Dask | b86cd0c | Now | Dask's time over our median | The same, in the earlier sitting | Aim |
|---|---|---|---|---|---|---|---|
| Climatology | 0.9 | 7.6 | 2.3 to 2.6 | 2.2 to 2.8 | 3.2 | 2.5 | 4 |
| Anomaly | 4.3 | 22.2 | 7.1 to 7.5 | 6.4 to 7.5 | 3.2 | 2.8 | 3 |
| Quantile | 0.6 | 2.6 | 2.4 | 2.6 to 2.7 | 0.9 | 1.0 | 2 |
| Resample | 0.8 | 2.1 | 1.6 to 1.7 | 1.4 to 1.7 | 1.3 | 1.2 | 2 |
| Rechunk | 3.9 | 4.0 | 4.6 to 5.5 | 4.9 to 5.6 | 0.8 | 0.9 | 1.6 |
| Rolling mean | 3.0 | 13.6 | 4.2 to 4.8 | 4.5 to 5.1 | 2.8 | 2.7 | 1.3 |

**Four aims are missed, and the anomaly's was met in only one sitting of two.** The rolling mean's is not safe either, since a better-tuned Dask once took 4.8 s for it, on other
data. The quantile is 12% slower than at b86cd0c, and the rest are level. In the earlier sitting, first runs beside Dask's were much slower: 5.7 s for the climatology, 11.7 for the
anomaly and 9.5 for the rechunk.

The rechunk's aim is less than the codec takes. The others have room. With ample memory the file is still stored whole before it is moved, so reading, moving and writing
take turns, and an anomaly on sixteen workers still moves its data twice: for the groups, and as the repeated means.
[Three things that we tried](analyses-that-nobody-planned-for.md#what-did-not-pay) gained nothing that we could keep.

## Opening 730 files

The driver still opens them. That took 6.0 s of its processor on a busy machine, and 5.8 s for Dask's arrays. By a profile, an eighth is ours, and the rest is
xarray's and the netCDF library's. We did not move it to the workers, for three reasons. `open_mfdataset` has begun its loop before it first meets Skerry, and importing Skerry
patches nobody. Each worker would import xarray, at about 110 MiB. And the driver would have to unpickle what workers send, which it never does.
`parallel=True` beside a Dask `Client` does open them in other processes; we did not time that.

## The main job at half a shard

`benchmarks/main_job.py --size medium --mesh 2x4 --memory-limit 134000000`, with the same checksum in all six runs.

| | b86cd0c | 7d26df4 |
|---|---|---|
| Spilled, in 13 cycles | 29.1 ensembles | 14.0 |
| Real memory that the average worker added | 240 to 266 MB | 179 MB |
| Run | 20 to 24 s | **40 to 53 s** |

So it now keeps within the limit and its constant, which make 201 MB, and spills about one ensemble a cycle. **But it takes twice as long.** We found that too late to
mend it, and have not separated the cause. In a profile on a busy machine, most of the time was in the stages' loops, and a tenth in checking spill.
Single pages were being mapped, which [makes a sequential read five times slower](spill.md), so that was the first thing to try. It is not the main cause. On a busy machine, one run each, the job took 37 to 38 s, 35 s
without single pages, 32 s with no pages ever dropped, and 20 s at b86cd0c. So most of the loss is in the stages themselves.

Loading the job's inputs took 0.33 to 0.49 s, against 0.31 to 0.69 at b86cd0c. In two of the three pairs of runs it was about 15% slower than before.
`x.T + 1` on spill, which had gone from 11 to 44 s, took 0.5 s and 46 MiB against b86cd0c's 3.0 s and 140 MiB, once each on a busy machine.
