# Files are deferred values

## The problem

`sk.open_zarr(path)[:90]` must read 90 days and not 3 TB, and xarray opens every variable of a store
before the analyst has selected anything. But a value's shards are made by the instruction that
names it, and its placements must be known at once.

## Options

None of these was timed. They were weighed on what they would do to the rest of the design.

1. **A lazy shard, sliced by the usual rule.** It needs no new idea. But the usual rule keeps the
   cuts, so a year of a file that is split by time lands on one worker of forty, and is refused.
2. **A lazy `Array`, above the values.** Views, writes and families would each need a second case.
3. **A value that exists only on the driver** (chosen). `Program.emit` swaps it for a real one when
   an instruction first needs it. Views and writes work unchanged, recovery sees only ordinary
   instructions, and the hooks are a line or two each: slices, integer arrays, transposes, `concat`.

A selection gets a layout of its own, which cuts no chunk. That layout depends on the program alone.
Whether the bytes then come from the file, or from a larger window that workers already hold, cannot
change a bit. A first draft declined to defer an integer index once the parent had been read. That
made a layout depend on an earlier `to_numpy()`, so it was taken out.

The same mechanism serves `climatology[month_of_each_day]`. Stored, that is as large as the data,
and is split by space while the data is split by time. Deferred, it takes the layout of what it is
subtracted from. At 8 GiB on 32 workers a dry run of the climatology example predicts a peak of
60 MiB a worker, against shards of 257 MiB.

## Streaming

Dask computes a climatology without holding its input, so holding ours would have lost on memory.
A large window is therefore a lazy shard that keeps one slab of chunks, for kernels that read in C
order. It is decoded again for each pass, and kept after two, as one rents before buying. The same
rule saves `resample` on chunks that are long in time from decoding each chunk once a month.

**What failed.** The list of such kernels is a promise about their order. Within minutes `Reduce`
was changed to finish each part of its result before the next, and a mean over time took 11 s of
CPU a worker instead of 0.5 s, with the right answer. Lazy shards now say that they flow, `Reduce`
obeys, and a test counts the chunks decoded.

## Noticing a change

Recovery replays reads, and Zarr gives the fill value for a chunk that has been deleted.

- *Compare metadata*: misses rewritten chunks.
- *Refuse chunks newer than the opening*: free, but trusts two clocks, and misses deletions on S3.
- *List sizes and times or ETags at opening, and check each chunk after reading it* (chosen). It
  needs no clock. The price is a listing, which is the one cost on the driver that grows with the
  data, and a `stat` or `HEAD` for each chunk.

## Decoding

For a 4 MB zstd chunk, zarr-python took 10.9 ms of CPU and the codec alone 5.6 ms: the rest is fresh
buffers and copies. Plain zstd and Blosc chunks are now decoded straight into the shard. Everything
else goes through zarr. Encoding the same chunk took 33 ms either way, so writing has no such path.
