# Reading only the chunks that are needed

**The problem.** A stage's file source held whole slabs along the first dimension. One corner of a formula
decoded every chunk in its rows, and a file chunked by time series was one slab, and so was read whole.

**What was built.** `worker/chunked.py` decodes the chunks that a box touches, and keeps each until the reads have
passed it along one dimension. That is the first, unless another makes much thinner slabs. Files and large saved
arrays both use it. Narrowing the source once, to the stage's whole need, would have been simpler, but it
does nothing for a reader that asks for one box at a time.

**Selections.** A stage already computes only what is needed, but a collective takes whole shards. So two rows of a
mean over time of a 3 TB store asked for 2.4 GiB a worker. `passes/selections.py` moves the selection beneath the
collective. The first version stopped above the reduction, which could then not be carried from tile to tile, and
still asked for 2.2 GiB. Now it goes beneath that too.

**A Dataset's variables** are written by one step, a tile of each in turn, and share their decoded chunks. Taking a
written chunk of each in turn read the file 1.75 times.

**Three faults that the benchmark found.**

- Tiling did not count a rolling kernel's own margins. With wide rows it took one row at a time, and did 31 times
  the work. At 1 GiB the run was stopped unfinished.
- xarray's rolling mean is one sum and two counts. When any gap gives NaN, as by default, one pass gives the same.
- The group-by followed the rule for products, that the largest operand stays. For 366 groups on 16 workers it
  moved 12.0 GiB of partials to avoid moving 3.75 GiB of data.

**Other libraries.** `benchmarks/micro/chunk_io.py`, in processor seconds for each GiB of zstd chunks of 5.6 MiB, on one
core of an idle machine, once:

| | Read | Write |
|---|---|---|
| The bare codec | 1.77 | 9.75 |
| Ours | 1.72 | 9.86 |
| zarr-python | 2.05 | 9.30 |
| zarrs | 1.86 | 10.55 |
| TensorStore | 1.72 | 10.14 |

Ours writes through zarr-python, so those two figures show the noise. With one chunk at a time in each process, the codec is
nearly everything. A direct writer of our own gained nothing (8.94 against 8.93), and was deleted. TensorStore and zarrs
are about as fast as our reader, and we have not moved to either. Ours is one short shortcut in front of zarr-python,
which is needed in any case for other stores and codecs, and for the guards against hostile chunks.

**Against Dask.** `benchmarks/archive.py --gib 4 --cores 16 --pin --tight`, on an idle machine, one run each.
"Tight" is with a third of the data as the limit. Dask had zarrs and bottleneck. For the quantile and the
resample it is the best of four settings. The other rows are from a second sitting, with one setting.

| | Skerry | Tight | Dask | Times as fast | Target |
|---|---|---|---|---|---|
| Climatology | 4.17 s | 3.60 s | 8.37 s | 2.0 | 4 |
| Anomaly | 9.69 s | 9.50 s | 13.60 s | 1.4 | 3 |
| Quantile | 2.80 s | 3.93 s | 4.15 s | 1.5 | 2 |
| Resample | 2.04 s | 2.00 s | 3.03 s | 1.5 | 2 |
| Rechunk | 5.56 s | 6.55 s | 5.03 s | 0.9 | 1.6 |
| Rolling mean | 4.01 s | 6.96 s | 20.09 s | 5.0 | 1.3 |

Five targets are missed, and the rechunk is slower than Dask's. Do not count the sixth as met: a better-tuned Dask has
taken 4.8 s for that rolling mean, on other data. Each analysis decodes the file once, and each tight run is within twice
its ample one. Encoding this noisy data takes 2.4 s of any run that writes it all. Before the group-by's fix, the
climatology took 8.46 s and the anomaly 11.08 s. The anomaly still moves the data three times: for the groups, for the
subtraction, and to be written.

**Not done.** `dask-array` with `frisky` was not tried, and nothing was run from S3 or on several machines. A worker does
not read ahead, so its reading, computing and writing take turns. Without flox, xarray still reduces one group at a time.
Under a limit of a few slabs, a formula of a file can be refused for its chunks' room, where reading it into a spilled array first would do.

## Reading ahead and writing behind

A worker fetched a chunk, asked the store for its stamp, decoded it, computed, compressed and wrote, each in turn. With a
store that takes 30 ms to answer, it mostly waited.

Decoding in threads was not built: there is a worker for each core, so that would only cost memory, and the netCDF library
allows one thread. What is fetched ahead is the stored bytes. For files the system's cache holds them, on a hint. For other stores
threads do. No plan counts these buffers, so they take at most a quarter of the memory that is unused, and none if none is.

zarr's pipeline took 6.6 ms for a chunk of 1 MB that zstd decodes in 1.8 ms, so plain chunks now go round it (`io/formats/plain.py`).

One GiB in chunks of 1 MB, on four workers and a busy machine, the better of two runs:

| | Before | After |
|---|---|---|
| A sum, from a local disk | 1.76 s | 1.12 s |
| `x + 1`, from a local disk to a local disk | 5.12 s | 3.08 s |
| A sum, with 30 ms added to each request | 7.58 s | 1.71 s |
| `x + 1`, likewise | 16.58 s | 4.29 s |

Sharded arrays, and codecs other than zstd and Blosc, are still read without looking ahead.

## Opening many files

`xr.open_mfdataset` of 365 daily files took 5.4 s of the driver's processor, on a busy machine. xarray alone takes 3.9 s to open them, of
which the netCDF library's share is 1.0 s: the rest is xarray building indexes and decoding times. Workers could take that one second
without importing xarray, which costs each about 110 MiB. So the driver still opens the files, and this is a miss.
