# Reading only the chunks that are needed

**The problem.** A stage's file source held whole slabs along the first dimension. One corner of a formula
decoded every chunk in its rows, and a file chunked by time series was one slab, and so was read whole.

**What was built.** `worker/chunked.py` decodes the chunks that a box touches, and keeps each until the reads have
passed it along one dimension. That is the first, unless another makes much thinner slabs. Files and large saved
arrays both use it. Narrowing the source once, to the stage's whole need, would have been simpler, but it
does nothing for a reader that asks for one box at a time.

**Selections.** A stage already computes only what is needed, but a collective takes whole shards. So two rows of a
mean over time asked for 2.4 GiB of a 3 TB store's scratch. `passes/selections.py` moves the selection beneath the
collective. The first version stopped above the reduction, which could then not be carried from tile to tile, and
still asked for 2.2 GiB. Now it goes beneath that too.

**A Dataset's variables** are written by one step, a tile of each in turn, and share their decoded chunks. Taking a
written chunk of each in turn read the file 1.75 times.

**Three faults that the benchmark found.**

- Tiling did not count a rolling kernel's own margins. With wide rows it took one row at a time, and did 31 times
  the work. The run did not end within 30 s.
- xarray's rolling mean is one sum and two counts. When any gap gives NaN, as by default, one pass gives the same.
- The group-by followed the rule for products, that the largest operand stays. For 366 groups on 16 workers it
  moved 12.0 GiB of partials to avoid moving 3.75 GiB of data.

**Other libraries.** `benchmarks/chunk_io.py`, in processor seconds for each GiB of zstd chunks of 5.6 MiB, on one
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
"Tight" is with a third of the data as the limit. Dask had zarrs and bottleneck, and its best setting is shown.

| | Skerry | Tight | Dask | Times as fast | Target |
|---|---|---|---|---|---|
| Climatology, before the group-by's fix | 8.46 s | 9.09 s | 8.55 s | 1.01 | 4 |
| Anomaly, before it | 11.08 s | 14.58 s | 17.08 s | 1.54 | 3 |
| Quantile | 2.80 s | 3.93 s | 4.15 s | 1.48 | 2 |
| Resample | 2.04 s | 2.00 s | 3.03 s | 1.49 | 2 |

**Not done.** `dask-array` with `frisky` was not tried, and nothing was run from S3 or on several machines. A worker does
not read ahead, so its reading, computing and writing take turns. Without flox, xarray still reduces one group at a time.
