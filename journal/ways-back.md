# Keeping a way back

## The problem

Testers lost arrays in six ways that had one cause: a source, a lineage, a file or a worker was given up before another way back was there, or for one that did not fit the limit.
Eight places dropped a node's operands or sources, each by its own rule. All the figures below are from one model's runs on four cores of a shared machine.

## The rule

`Lineage.give_up` is the only function that drops either. It holds signals back, adds the new sources first, and leaves a node as it was if none of them would last.
A write or a save that is about to replace something first finds the stored arrays that rest on it, by `heirs_among`, and copies those.

## How a lineage is made again

A recovery planned the whole lineage as one batch, and fell back on the job's own batches. After a cancellation there was no fallback. These are the seconds from `recover()` to a value, once each.

| The job | It first took | As one batch | In the job's batches |
|---|---|---|---|
| 100 turns of a stencil that only just fits, with no spill | 1.2 | 11.2 | 1.1 |
| The same with spill | 1.1 | 3.7 | 1.1 |
| The same with plenty of room | 1.0 | 0.9 | 1.2 |
| 100 elementwise turns | 0.7 | 1.0 | 0.8 |
| 3,000 turns on a tiny array | 7 | 1.7 | 2.3 |

So the job's batches cost up to two fifths more, and can save nine tenths. One batch can also skip most of the work behind a slice, so a recovery still tries that first if the job had no more than eight.
For the same reason, after a cancellation the last undone batch is left to the read that needs it, and is made alone only if that read is refused.

To make only what a read needs was not enough. Each turn's undone mean holds that turn's state, so the states pile up.
To make every undone value always would run again the very work that the user had stopped. So that is done only after a refusal.

## A copy that does not fit

A load needs buffers: 3.6 MiB for a shard of 16. A job may fill its limit after a checkpoint has replaced a lineage, and that checkpoint could then never be loaded.
To keep the lineage whenever room is short would not help, as the room goes later. To keep room free for a load would refuse jobs that run today. So those buffers may pass the limit, if the array itself fits.

## What a write over its source costs

To copy only the written arrays, as `sk.to_zarr` did, leaves out a loop's running totals. To copy plain copies of the file as well would checkpoint a whole archive at each append, so those are copied only if they are being written.
These are the seconds of `to_zarr`, in two runs of the old code and the new in turn.

| The write | Old | New |
|---|---|---|
| 80 kB to a new store | 0.19, 0.13 | 0.19, 0.18 |
| 80 kB over its source | 0.10, 0.13 | 0.17, 0.20 |
| 128 MB to a new store | 0.65, 0.82 | 0.94, 0.80 |
| 128 MB over its source | 0.93, 0.74 | 1.28, 1.47 |
| The same at the loop's next turn | 0.95, 0.85 | 1.00, 0.82 |

A loop of 2,000 small reads took 5.5 and 5.0 s before, and 5.3 and 5.1 s after. A loop that writes each region back from a fresh read pays for a copy at every turn.

## What is not covered

A write that holds none of our arrays, such as that of `ds.compute().to_netcdf(path)`, is a change from outside. So are writes to Icechunk, and zarr's own creators when their data is small.
An array that came from such a file still raises after a lost worker, unless it was persisted.

## Wrong guesses in the tests

To raise `KeyboardInterrupt` as a read's wait began passed on the old code, since the workers stopped before they had written over anything. The cases now wait until a worker has computed for a while.
