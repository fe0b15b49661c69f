# Chunks have one lean path

**The problem.** On 1 GB from or to files, twelve everyday operations ran at 0.40 of the best peer's speed. The codec was a small part of that time. Shards went through
zarr's general pipeline, NetCDF through HDF5's zlib in a sandbox, and both compressed NetCDF and `persist()`'s copy through the driver.

**The options.**

1. Hand chunks to zarrs or TensorStore. We need each chunk's version with its bytes, and our own drafts and syncs, and neither reads NetCDF. Both already take about the
   processor time that we now do on large chunks (2.6 s against 3.0 to read, and 15.2 against 13.8 to rechunk). They are peers in the benchmark, and were not built in.
2. Decode the usual codecs ourselves, through libraries, and leave all else to the format's own. This was built: `io/formats/codecs.py` serves Zarr 2, Zarr 3, shards and HDF5.
   A chunk that is odd in any way is read again by the library, which then says what is wrong.

**What each change gained.** This is our speed over the best peer's, on 8 cores, one run each. The later run (610194e6) had a crowded host, on which the codec ran at half
to two thirds of its earlier pace. The last column is another run, on 4 cores of a busy machine. Where a row has several changes, they were not timed apart.

| Row | Its change | 1df7273 | Now | On 4 cores |
|---|---|---|---|---|
| `read_zarr` | A buffer that is used again | 0.77 | 1.34 | 0.86 |
| `read_zarr_tiles` | None of its own | 0.45 | 0.82 | 0.59 |
| `read_zarr_shards` | We read a shard's index | 0.21 | 1.12 | 1.01 |
| `read_s3` | 32 requests in flight, outside zarr's loop | 0.45 | 0.82 | 0.52 |
| `read_netcdf` | The sandbox lists the chunks, and libdeflate inflates them | 0.98 | 1.82 | 2.14 |
| `read_1000_files` | That, and [one model of each kind](opening-many-files.md) | 0.73 | 2.6 | |
| `persist_zarr` | Workers write the copy, in stripes | 0.28 | 0.63 | 0.67 |
| `write_zarr` | One encoder for each core, plain writes, syncs in batches | 0.42 | 0.54 | 1.06 |
| `write_zarr_tiles` | Those, and one rename for a new array | 0.26 | 0.59 | 0.79 |
| `rechunk` | The same | 0.79 | 0.74 | 0.83 |
| `write_netcdf` | HDF5 makes room without filling it | 0.20 | 0.36 | 0.78 |
| `write_netcdf_zlib` | Workers compress into spools, and a lopsided slice is shared out | 0.15 | 0.77 | 0.68 |
| Geometric mean | | 0.40 | 0.87 | |

The aim was 1.2, and is missed. The four rows under 0.7 on 8 cores are beside peers that sync nothing and keep no copy. `write_netcdf` took 0.82 s, where the disk
needs 0.54 and xarray takes 0.30. Of a worker's time in `read_zarr`, 70% is now in zstd. With small chunks it is 39%, and two more copies take 15%.

**One rename is safe only if no worker was given up.** Such a worker may wake with a folder of the draft still open, and would then write into the published array.
So after any recovery the files are moved one by one, as they are if the folder cannot be renamed.

**Smaller trials,** on 4 busy cores. All but the first are medians of four turns each way, whose spread was up to a half.

| Trial | Without | With | |
|---|---|---|---|
| One `lstat` for a file on a block device, in place of six calls: opening 3,504 chunks | 0.16 s | 0.10 s | Kept |
| No copy of a stored block before it is written: `write_netcdf` | 0.99 s | 0.91 s | Kept, though within the noise, as it takes less memory |
| `zstandard` to decode: maps, tiles, `persist` | 0.96, 1.10, 0.77 s | 0.83, 0.99, 0.79 s | Out |
| Starting each file's write-back at once: maps, tiles | 2.17, 2.69 s | 2.38, 2.80 s | Out |
| Letting the allocator keep the buffers of requests | 1.50 s | 1.56 s | Out |

The last three are in 2e0461b2. Alone, `zstandard` decoded 10 to 48% faster than numcodecs, and encoded no faster. In place it saved 2 to 5% of the workers' user time, too little for
another dependency. It deserves a second look on a quiet machine.

Opening a store over S3 takes ten round trips, 0.39 s at 30 ms each. Six are xarray's, one after another. The listing and the two rounds of our check must keep their order.

**Whole analyses.** `benchmarks/archive.py --gib 0.75 --cores 4 --settings 2`, once, on a busy machine:

| | Skerry | The codec alone | Dask | Times as fast |
|---|---|---|---|---|
| climatology | 2.02 s | 0.49 s | 5.63 s | 2.8 |
| anomaly | 5.45 s | 2.38 s | 10.51 s | 1.9 |
| quantile | 1.62 s | 0.32 s | 2.06 s | 1.3 |
| resample | 1.04 s | 0.32 s | 2.86 s | 2.8 |
| rechunk | 4.66 s | 2.16 s | 2.70 s | 0.58 |
| rolling | 4.39 s | 1.95 s | 15.81 s | 3.6 |

The geometric mean is 1.8, against an aim of 3. Dask with zarrs rechunks within 1.25 of the codec's time, so 1.5 times its speed is out of reach at that level of zstd. But we
are slower than it: its threads share memory, while our exchange takes about 0.5 s and fresh pages. Two more rechunks took 7.1 and 3.5 s, the first with 2.8 s of system time in each worker.

## What lay around the codec

A second look, by profiles of the workers and of the driver, and by reading the schedules.

| Change | What it gained by itself, on 4 busy cores |
|---|---|
| A merged stage may take as scratch what it no longer stores of a file | The sum and the count of a `mean` that skips NaN had been kept apart for want of 0.2 MiB, so the whole file was stored between them. A worker now holds 14 MiB, and not 254. Where fresh pages were slow, `read_zarr` had taken up to 5 s for 0.6; elsewhere the time is within the noise |
| `zstandard` decodes | 9 to 16% of the codec's time on five kinds of chunk that compress well, and next to nothing on others. Keeping its decoder saves 11% more at 280 KiB |
| A remote group's coordinates are fetched together | Four round trips fewer, of ten. It [was left out](work-kept-aside.md) |
| Folders are synced by four threads that share one list | 1,000 folders: 0.04 to 0.06 s, for 0.14 to 0.16 |
| Versions are looked up together, and a file that has been read is not announced | About 8% of a read of small chunks |
| `sync_file_range` starts each file's write-back | With small chunks, medians of six turns: 3.2 s for 3.4, which is within the noise. With large ones, nothing. The first trial had used `posix_fadvise`. It was left out |

Together, on 8 cores of a quiet machine, in three turns each. These are the seconds of each turn's second run.

| Row | 45ff094a | 418ff9aa |
|---|---|---|
| `read_zarr` | 0.46 to 0.50 | 0.40 to 0.45 |
| `read_zarr_tiles` | 0.60 to 0.72 | 0.61 to 0.72 |
| `read_zarr_shards` | 0.48 to 0.58 | 0.43 to 0.53 |
| `read_s3` | 1.00 to 1.11 | 0.83 to 0.86 |
| `read_netcdf` | 0.47 to 0.50 | 0.47 to 0.55 |
| `read_1000_files` | 3.27 to 3.39 | 2.82 to 2.87 |
| `persist_zarr` | 0.45 to 0.48 | 0.42 to 0.43 |
| `write_zarr` | 1.77 to 1.90 | 1.67 to 1.82 |
| `write_zarr_tiles` | 1.51 to 1.85 | 1.60 to 1.72 |
| `rechunk` | 2.24 to 2.35 | 2.10 to 2.32 |
| `write_netcdf`, whose code is the same | 0.52 to 0.56 | 0.53 to 0.68 |
| `write_netcdf_zlib`, likewise | 0.48 to 0.54 | 0.52 to 0.59 |

**What lost.**

- **A lower level of zstd where none is asked for.** Three quarters of a rechunk's processor time is the codec's, so nothing else could make it 1.5 times as fast as Dask's. On 32 arrays, level 2
  was 1.5 times as fast, and its files 5% larger. On the benchmarks' own data they were no larger, but an ocean model's output grew by 14%, a satellite image by 31%, counts by 44% and a ramp by 70%.
  Level 1 added 29% to the archive. A file lasts longer than its write, so the default stays.
- **`zstandard` to encode.** It was level with numcodecs, and 1.8 times as slow on noise.
- **A thread that keeps the encoder for a whole block** (418ff9aa, so it is in the table above). With small chunks it was slower in six turns of six: 3.7 s for 3.2.
- **A price for fresh pages** (9187d51d), so that a mean over time is fused with its read too. It held 20 MiB for 250, but took up to a third more processor time, as its tiles are one map thick.
- **A rechunk that streams its read into the exchange,** as it does under a tight limit. It held 264 MiB for 504, and took 5.6 to 5.9 s for 3.9 to 5.1.
- **A rechunk that is moved and written in eight slabs.** It held 297 MiB, and took 5.2 to 8.6 s for 3.4 to 4.5. Both make the workers wait for each other often, which a busy machine
  punishes. They were patches of two lines, to `_can_be_lazy` in `passes/roots.py` and `_parts` in `data/sinks.py`, and were not timed on a quiet one.

**What is left.**

- A write keeps 8 cores only two thirds busy. `write_zarr` is moved in eight slabs to save memory, and each ends with a sync and a wait for every worker. We did not measure their share.
- A mean over time and any `std` still store their file if there is room.
- `weighted(...).mean()` decodes its file twice, since `einsum` asks whether the first sum has infinities before the second is recorded.
- An anomaly stores its repeated means whole before it subtracts them.

**Beside the peers.** These runs had 4 cores of a machine with a load of 80 to 130 on its 32, so a row varies by up to a half. Each is the peer's time over ours. The everyday rows ran twice, at 64a14bc3 and
after 418ff9aa. The analyses ran once, on 1 GiB with `--settings 2`. Every answer was right. TensorStore is the only peer that syncs, and no peer keeps a copy for `persist`.

| Row | Our seconds | Best peer | TensorStore |
|---|---|---|---|
| `write_zarr` | 2.58, 2.51 | 0.83, 1.18 | 0.95, 2.25 |
| `write_zarr_tiles` | 2.59, 3.82 | 0.67, 0.48 | 0.87, 0.53 |
| `write_netcdf` | 0.67, 0.55 | 0.48, 0.58 |  |
| `write_netcdf_zlib` | 1.33, 1.26 | 0.54, 0.70 |  |
| `rechunk` | 3.89, 4.02 | 0.71, 0.69 | 0.80, 0.71 |
| `persist_zarr` | 0.60, 0.70 | 0.72, 0.73 | 0.77, 0.73 |
| `read_zarr` | 0.53, 0.66 | 1.15, 0.74 | 1.15, 1.09 |
| `read_zarr_tiles` | 1.07, 0.79 | 0.51, 0.83 | 0.51, 0.83 |
| `read_zarr_shards` | 0.69, 0.69 | 0.83, 0.90 | 0.83, 0.90 |
| `read_s3` | 1.09, 1.18 | 0.76, 0.63 | 0.76, 0.63 |
| `read_netcdf` | 0.91, 1.15 | 2.12, 2.22 |  |
| `read_1000_files` | 4.01, 5.35 | 4.58, 3.38 |  |
| Geometric mean; the aim is 1.2 | | 0.89, 0.91 | |
| Analysis: climatology | 1.99 | 2.60 | |
| Analysis: anomaly | 7.97 | 1.72 | |
| Analysis: quantile | 3.69 | 0.78 | |
| Analysis: resample | 1.33 | 2.24 | |
| Analysis: rechunk | 7.31 | 0.54 | |
| Analysis: rolling | 7.91 | 2.35 | |
| Geometric mean; the aim is 3 | | 1.47 | |

Both aims are still missed, and these runs are too noisy to show the gains above.

**On a quiet machine,** at 4c2bbaba, once. Four parts of the table ran at a time, on 8 cores each and one disk. The analyses had 1 GiB and `--settings 3`, so Dask had `dask-array` and bottleneck too.
The anomaly's answer was not compared, as Dask's last setting failed.

| Row | Our seconds | Best peer | TensorStore |
|---|---|---|---|
| `write_zarr` | 2.02 | 0.61 | 0.71 |
| `write_zarr_tiles` | 1.84 | 0.67 | 0.90 |
| `write_netcdf` | 0.67 | 0.40 |  |
| `write_netcdf_zlib` | 0.57 | 0.77 |  |
| `rechunk` | 2.33 | 0.65 | 0.65 |
| `persist_zarr` | 0.47 | 0.60 | 0.64 |
| `read_zarr` | 0.46 | 0.76 | 0.80 |
| `read_zarr_tiles` | 0.68 | 0.44 | 0.44 |
| `read_zarr_shards` | 0.53 | 0.64 | 0.64 |
| `read_s3` | 0.98 | 0.61 | 0.61 |
| `read_netcdf` | 0.42 | 2.43 |  |
| `read_1000_files` | 3.19 | 2.87 |  |
| Geometric mean; the aim is 1.2 | | 0.77 | |
| Analysis: climatology | 1.83 | 3.05 |  |
| Analysis: anomaly | 3.65 | 2.30 |  |
| Analysis: quantile | 2.03 | 0.65 |  |
| Analysis: resample | 1.27 | 2.04 |  |
| Analysis: rechunk | 4.35 | 0.54 |  |
| Analysis: rolling | 3.05 | 1.86 |  |
| Geometric mean; the aim is 3 | | 1.45 | |

Those means are below the 0.87 and 1.8 at the top of this entry, which were other sittings with other settings. In turns with the code just before these changes, no everyday row was clearly slower.
The analyses were not timed in that way.

**As it was ported.** This section's work was [kept aside](work-kept-aside.md), and was not timed again. The fetching of coordinates together was left out, and `read_s3` owed much of its gain to that.
Each of xarray's reads of a remote store has since been given a time limit, and those fetches would have gone round it.
