# Products at many lags move their array once

**Problem.** With time split, each `(x[k:] * x[:-k]).mean(0)` sent its own shift. Eleven lags sent 11.1 times the bound of
`benchmarks/analyses/cheapest.py`, and a year of daily lags moved the array 346 times. One move to whole lines serves them all, but a sum there rounds
otherwise, and [no layout may depend on the calls before it](moving-less.md#not-reached).

## Options

Only the last was built. The others were weighed on paper.

| Option | Why not |
|---|---|
| A rule takes two distant slices of one array to whole lines, and the passes merge those moves | The product would lie by columns, so `x[k:] - x[:-k]` would move again for its write or its next operand. Bits would change too |
| The driver keeps a moved copy for later lags | The layout, and so the bits, would follow from history |
| A pass computes the products in whole lines, and sends each worker the totals that it would have had | It changes no bit, but sends a map for each worker and lag. That is as much again as the reduce-scatter, and most of the cost at hundreds of lags |
| **The same, and the totals are folded where they are** | |

**What unlocked it** is that the order of adding is arithmetic, and needs no worker. The rows that each worker would have had are one segment of `SegmentReduce`,
and `FoldTotals` goes up the tree of `layout.folding` over their totals. So `passes.lags` is a pass like any other. A partial that the program keeps, as after `sum`, still has its totals sent home.

**Short lags** had another cause. Each was a halo of its own slice, and `halos` shared only the halos of one term. It now follows slices, casts and paddings
down to their array. If those halos add up to three times the deepest, they become one, however thick. A stencil's do not, so its schedule is as it was.

## What moves

These are dry runs of 87,552 maps of 721 by 1,440 on 16x32, in sizes of the array. There are eleven long lags unless a row says otherwise.

| | Before | After | By which change |
|---|---|---|---|
| Means of products, also of anomalies or of rolls | 10.5 to 11.1 | 1.00 | Lines |
| Sums, which stay partial | 10.5 | 1.06 | Lines |
| Of two arrays | 10.5 | 2.00 | Lines |
| xarray's `shift`; its `corr` | 11.1; 11.5 | 1.00; 1.12 | Lines |
| 30 lags of a day each | 27.0 | 1.00 | Lines |
| 365 such lags | 346 | 2.99, as they fill three batches | Lines |
| Lags of 1 to 24 rows, where the least is 0.28 | 1.89, at a peak of 6.6 shards | 0.29, at 2.3 | One halo |

With memory for half a shard, on 4x8, the anomalies of a file were read 18 times and spilled 9.4 times. They are now read twice and spilled once.

On three workers of a busy computer, for 363 MB, the later two of three runs took these milliseconds.

| | Before | After |
|---|---|---|
| Eleven long lags, on one machine | 801, 895 | 580, 639 |
| The same, on three stand-in machines | 1,545, 1,318 | 736, 733 |
| 24 short lags, on one machine | 219, 243 | 185, 192 |

## Wrong guesses

- We took it that xarray's short shifts would share a halo once NumPy's did. But it copies each slice, and `halos` lets no computed term grow by 16 rows. Then its padding turned out to move a little by itself.
- A first test of counts and of weights failed, for the two reasons that end the next list.

## Not reached

These still cost each lag its own shift.

- Each lag is read before the next is asked for, so that they are in different batches.
- The sum is over several axes at once, or is a `vecdot` or an `einsum`. Their orders of adding depend on the other dimensions being whole.
- The slices are of an unread file. Each is then read for itself: nothing moves, but eleven lags decoded the file 19 times. `persist()` avoids that.
- The two slices meet in a step with a narrower result, such as `x[k:] > x[:-k]`, which the rule cuts into panels.
- Each lag uploads large weights, which ends a batch.
