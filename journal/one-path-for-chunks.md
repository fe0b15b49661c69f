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
