# A gufunc of an archive streams in blocks that its layout fixes

## The problem

`sk.to_zarr(sk.apply_gufunc(f, "(i)->(i)", sk.open_zarr(...)))` spilled twice the archive, where `map_blocks` and xarray's `apply_ufunc` spilled nothing. [The recorded histories](final-checks-history.md) found it.
An array from `sk.open_zarr` has no chunks. A function's bits may depend on its blocks, as a matrix product's do, so one with no fixed blocks cannot join a stage, whose tiles follow the memory limit.

## Options

The times are three alternating runs of `r.std(-1)` over 1 GiB of maps on four workers, with room for everything. The machine was heavily loaded, so they are the workers' user time.

| Option | Outcome |
|---|---|
| Give `open_zarr` its file's chunks | Not built. It would change the blocks of existing calls of `map_blocks` |
| Fix the blocks only when memory is short | Not built. The bits would follow the limit |
| Choose chunks, and go the way of `map_blocks`, with blocks of 1 MiB | 3.0-3.4 s became 4.8-5.4. Every block was mapped afresh: 400,000 page faults, against 7,000 |
| The same with blocks of 512 KiB | 4.0-4.9 s became 9.9-10.5. That way captures the function twice, and each call switches between the two captures' settings, for 2 to 3 ms |
| Reshape to equal blocks, and loop over them as `vectorize=True` does | Chosen. 4.1-4.8 s became 6.1-6.5 |

A block has 32,768 to 196,608 elements, or one line if that is longer. It divides every shard, so nothing is padded or moved.
It is used if an operand of over 64 MiB is a file or an elementwise formula of files, persisted or not, and its lines are whole on their workers. Other calls are as they were, and may still spill. So may a tall table whose shards' lengths have no large common divisor.

## Results

Seconds by the clock, for the same archive:

| Work | Limit | Before | After |
|---|---|---|---|
| Remove each line's mean, and write | 128 MiB | 7.7-10.7 | 5.4-9.1 |
| | 2 GiB | 6.3-8.4 | 7.1-9.1 |
| Each line's deviation | 128 MiB | 3.0-3.6 | 2.0-2.4 |
| | 2 GiB | 1.6-2.8 | 2.6-2.9 |
| Remove the mean of a persisted archive | 2 GiB | 1.8-2.0 | 2.1-3.7 |

So a cheap function of an archive that fits is slower, by a tenth to a half. The loop copies each result once more; the rest was not traced.
In 28 random cases of shapes, chunks, axes, meshes and limits, both ways gave NumPy's answer or the same refusal. Four stopped spilling, and none began to spill or moved more.

A looped function may return a scalar for a whole result. Here that would have hidden a forgotten `axis=`, so these loops refuse it.

## Not done

The 2 to 3 ms of each call should also be paid by `apply_gufunc` and `apply_ufunc` on arrays that have chunks, which go the same way. That was not timed.
