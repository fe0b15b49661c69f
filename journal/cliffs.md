# Costs that grew faster than the work

A study at ten times the usual sizes, and on 4,096 workers, found plans that moved many times too much and costs that grew as a square.
Times are from two cores of a busy computer, so they are rough. Each change touches only its own section.

## A stack of many arrays

An exchange cut every source into one chunk for each round. To learn when a source's pages could go back, it listed all pieces for each source and round.

| Small arrays, on 2x2 | 200 | 2,000 | 6,000 |
|---|---|---|---|
| Before, ms for each | 0.55 | 6.1 | 69 |
| Each source in one round, whole | 0.52 | 0.93 | 1.06 |
| And `liveness` finds first uses in one pass | 0.6 | 0.7 | not run |

The floor is the same time for each array at any count. The run of 200 is the second, whose plan and schedule are cached, which saves it 0.4 ms an array.
So the ratio is still 1.3 to 1.5, and it was 1.6 to 2.1 with the cache of plans on disk turned off.

`rounds.by_source` gives each source a round. The driver checks that no round overflows, and that the result does not outrun the release of its sources.
If either would, or the sources interleave along many rows, they are still sliced. That cost is linear too, but the rounds grow with the shard until there are about 32.
So a stack along the last axis, or a flat `concat`, takes two to three times as long for each of 2,000 arrays as for each of 200.

**Later,** on a slower processor and with an empty cache of plans, 2,000 arrays took 0.9 to 1.3 ms each. Finding the donated operands searched a list for each, every source was counted twice,
`selections` made maps that it had no use for, and the batch's digest cost half as much as its schedule. Without the first three they took 0.8 to 1.0 ms, and without the digest too, 0.7 to 0.8.
The ratio was then 1.03, 1.28, 1.35 and 1.69, so it still passes 1.5 now and then. A first run of 200 takes as long for each array as the 2,000 do.

Keeping the boxes of a sliced join's chunks gained little: ratios of 2.7 and 2.3 became 2.5 and 2.3. Fewer rounds would mend those, but would add a fifth of a shard to the peak, so they were not built.

## A loop over the days of a file

Work on unread files waits, so that several results can share one pass. The waiting chain was planned again with every batch, and each of its terms had a set of all the files beneath it.

| Driver's ms a day | 365 days | 3,650 days | Driver's peak |
|---|---|---|---|
| Before | 1.4 | 9.8 | 1,066 MiB |
| A chain of over 256 steps is started, and the sets are bits | 1.3 to 1.8 | 2.0 to 2.3 | 120 MiB |
| So is a chain of over 64 steps and 64 reads, which is then planned only once | 1.1 to 1.5 | 1.3 to 2.0 | not run |

The last row's ratio was 1.23, 1.24 and 1.44 in three runs. Ten years of chunks are listed late, and each day's look started a thread, which one year never does.
With one thread for all of a batch's reads, the ratio was 0.98, 1.11 and 1.09, against 1.75, 1.16 and 1.37 in turn with it. Most of the rest is Python's full collections.

We weighed two other rules, and built neither. To start once a result waits on many files would read a concatenated archive unasked, and then again for the next result.
To hide the chain from later batches would leave the driver's graph and the last batch as long as the loop.
A chain whose result is over 64 MiB a worker still waits, as its planning is small beside its work.

## `x @ x.T` on 4,096 workers

For 14,600 days and shards of 1.9 GiB, the cheap plan splits the summed dimension over all workers. Its partial of 1.59 GiB may not be whole on a worker,
and folding it in panels needed the other operand moved whole, which does not fit either. So SUMMA was left.

| Plan, for 7.8 TiB split both ways | Moved |
|---|---|
| SUMMA, before | 489 TiB |
| **Three panels of the partial, each summed over panels of the terms** | 37 TiB, at a peak of 2.03 shards |
| The whole partial, as priced | 22 TiB, or 14 if both sides shared their panels |

The last is cheaper, but breaks the promise that no large array is whole unasked. Nested panels move one operand again for each panel of the partial, and are priced so.
Split by rows, the same product now moves 30 TiB. For 0.7 TiB it moves 21 TiB, where it moved 44.

## Links after a sort

A sort's buckets went directly, on a link for each pair. They now take the hops that small exchanges do, by the same thresholds (`bundles.relay_for`).
After 32 MB were sorted on 256 workers, the most sockets of one worker fell from 267 to 56, of which 42 were there before the sort.

Forwarding sends each byte once for each axis of the grid. So it is used for shards of up to 2 MiB on more than 65 workers, and for pieces of up to 64 KiB on more than 513.
A transposition already went so. With longer pieces the bytes cost more than the links, so at 16,384 workers a shard of over 1 GiB still has 16,383 peers.
The main job's sort, on 32 cores or with large shards, is unchanged.

The sizes depend on the data, and a hop could gather a whole row's shards on one worker. So the members first add up what each would hold, and go directly if that is too much.
Indexing by arrays routes its items directly, as before.

## Formulas of flattened maps

A tile that crosses from one row of a map to the next needs both rows whole, so a product's narrow blocks computed the formula many times. It is now stored first, unless memory is short.
These are the workers' ms for `r = ((maps - mean) * weights).reshape(days, -1)`, the better of two runs, before and after.

| Maps | `r @ r.T` | `r @ sign(r.T)` | `r @ v` | `r.T @ u` |
|---|---|---|---|---|
| 37 of 6 by 20,000 | 215, 34 | 751, 84 | 102, 23 | 24, 26 |
| 37 of 300 by 300, which are not stored | 40, 38 | 39, 38 | 19, 15 | 18, 16 |
| 365 of 90 by 360 | 474, 235 | 914, 287 | 58, 42 | 247, 47 |
| 1,000 of 16 by 720 | 836, 587 | 1,063, 646 | 59, 52 | 117, 52 |

## xhistogram

It looped over our chunks, with a wait for each. The first patch gave it one block. That planned 21,900 days in 0.9 s, but moved 5.3 times the input and spilled 4.1 times it, as it flattens its indices and assigns through a mask.
The patch now replaces its count with our own histogram, whose rule can keep some dimensions. That plans in 0.7 s, reads once, and moves and spills next to nothing.

## `interp` to finer times

The old maps on either side of each new one were gathered, and a gather along a split dimension is stored. Rising indices are now a broadcast, a reshape and a selection, all of which are views.
An archive of 237 MiB spilled 945 MiB under a limit of 200 MiB, and now spills nothing. Both took 2.5 s, with the spill in the page cache.

At first those views were made by the public functions. For months to days, the broadcast then outgrew its operand, was split along the copies, and moved and spilled the archive. One rule, `views.repetition`, now keeps the layout.
Times that do not rise, or of which one interval has over three times its share, are still gathered.

## `siegelslopes`

SciPy holds 16 bytes for every pair of a line's elements, as measured. They are now counted, so a line that does not fit is refused before it runs.

## A serial Kalman filter

Each turn takes another column of the pending state, so no batch was like an earlier one, and planning took two thirds of the driver's time. [A first try](plans-on-disk.md#not-built) failed
because the column's layout names its worker. `program.windows` now finds such wandering windows of a small state. Each reaches the passes as a placeholder with a layout that names nobody, and so does the move that spreads it.

| 40 members on 2 workers, ms for each observation | 500 points | 2,000 | 5,000 |
|---|---|---|---|
| NumPy | 0.1 to 0.2 | 0.8 to 1.6 | 2.4 to 4.8 |
| Before | 8.1 to 9.4 | 11.8 to 12.5 | 10.4 to 13.1 |
| After | 2.2 to 2.8 | 3.1 to 4.0 | 3.8 to 5.0 |
| After, as a ratio | **15 to 18** | 2.8 to 4.1 | 0.8 to 1.6 |

The placeholders alone took the driver from 10.7 ms to 4.2, and seemed to leave three plans. But the cache on disk was hiding a miss in every batch: each worker's plan had its own, equal reshape.
Sharing that step, and sparing a known batch its thread and the copying of its instructions, gave 3.3. What is left is about 90 µs for each of a turn's 23 calls, so a state of under about 1,500 points still takes over five times NumPy's time.
On more than 64 workers the move is left to the passes, which may forward it, so such a loop is still planned afresh.

We weighed ending a batch at each turn, which would plan once for each worker. We also weighed one exchange for the slice and its move, which would lose the bundling of `[x[i].sum() for i in ...]`.

## The rest

Products at many lags have [an entry of their own](lags.md). `x @ x.T` stays at 37 TiB: to move `x` once would send 14, but would hold 2.4 shards.

`benchmarks/analyses/growth.py` times 32 calls at two sizes. Besides the sliced joins above, none was found to grow faster than its work.
