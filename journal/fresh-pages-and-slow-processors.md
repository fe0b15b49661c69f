# Fresh pages in every cycle, and processors of two speeds

**Problem.** [At 3 TB](three-terabytes-again.md) `run` took 97 s, and should take about 50. The median rank computed for 52 s, against 37 on 16 machines, and nobody knew why.
A profile of 16 Zen 5 machines then showed compiled loops on 46% of the cores, clearing fresh pages on 8.6%, Python on 4.4%, and nothing on 23%.

**The fresh pages are gone. The loops are no faster, and neither is "medium" on 32 cores.**

## The pool was emptied in every cycle

A result that grows as its source is released began by emptying the pool of spare pages, however small it was. With 50 depths, the spectrum's reduce-scatter of 7 MB is large enough to be one.
So the halo and the analysis's three other results were fresh in each cycle. With 8 depths it is not one, and few depths were what we had profiled.
That would also explain why [keeping more spares](sixteen-machines.md#a-wrong-guess) changed nothing.

| | Fresh from the pool in a cycle | A worker's processor seconds in `run` | `run` |
|---|---|---|---|
| Before | 375 MiB | 18.6, 24.0, 20.6 | 27.6, 30.9, 34.4 |
| Such a result costs the spares only its own size | 36 MiB | 14.5, 12.8, 12.9 | 25.6, 16.4, 20.7 |
| And, within the limit, spares may pass the peak by one part in 128 | 3 MiB | 10.9, 13.4, 14.2 | 14.8, 19.8, 23.4 |

The bytes were counted on 1x2, with shards of 20x50x540x540. The times are of three runs in turn, on 2x2 stand-in machines with shards of 12x50x540x540, on a very crowded computer. All gave the same diagnostics, bit for bit.
So few members flatter the gain, which on the 16 machines can be 8.6% of the cores at most. It is large only where the host takes free pages back: on a machine whose host does not, clearing was under 2% of a worker.
The last row's gain is too small for this clock. It is kept for its count, and costs a real shard's worker up to 48 MiB.

An exchange in two legs and a shared replica still empty the pool. So does a second of idleness.

## More of the halo leaves early

[Two stages share a halo's traffic](hiding-halos.md#edges-that-leave-early) as they do the work. The estimate took a product for eight steps, and so gave the analysis 40% of the two. Timed, it is 58 to 62%.
A product now counts a step for each term, which gives 61%. That can matter only on slow links, and **its gain was not measured.**

## Why 52 s, and not 37

The two stages were taken from a dry run, and run alone on one core. These are the least nanoseconds for each element of the shard.

| | Forecast | Analysis |
|---|---|---|
| Zen 5, maps of 540x540 | 1.3 | 1.8 |
| The same, compiled for AVX2 | 1.8 | 3.1 |
| Zen 3, which has only AVX2 | 2.6 | 4.0 |
| Zen 3, maps of 480x640 | 2.5 | 4.4 |

A Zen 3 is 2.1 times slower. Four two-core workers on one ran the real shard in 70 s, with 88% of their processor time in compiled loops. At 3 TB the ranks computed for 38.6 to 70.6 s.
So a mixture of kinds fits the figures, though the kinds were not recorded. The shape costs the analysis 8%, probably because members of 480x640 lie a multiple of 64 KiB apart, and share the caches' sets.
In one noisy sitting it cost up to twice, and that did not come again.

A bare loop of the product's multiplications and additions took 2.8 ns an element on that Zen 3, while its host was busy. That is 29 processor seconds of the job.

## What failed in the loops

Variants took turns in one process, 15 times, in four processes at once on a quiet Zen 3. A gain is the median of the turns' ratios. The Zen 5 was crowded, and had one process.

| Variant | Commit | Zen 3 | Zen 5 |
|---|---|---|---|
| **The analysis** | | | |
| At 480x640, its result is made in a padded strip, and copied out (9 turns) | 8e4ea4ca | 0.99 to 1.00 | 1.05, 1.09 |
| And its input is copied in | 8e4ea4ca | 0.95 to 0.99 | 1.02 |
| Five terms in a turn of the product's loop | a35ec394 | 0.99 to 1.05 | 1.01 |
| And each line prefetched once, outside that loop | 57796bae | 0.98 to 1.05 | 0.99 |
| Strips of twice the width | | 0.99 to 1.04 | 1.02 |
| Five terms and wide strips, with fused multiply-add. **It changes the bits** | 57f375ec | 1.10 to 1.19 | |
| **The forecast** | | | |
| Aligned rows with AVX2 | 57f375ec | 0.99 to 1.01; 0.94 on rows of 181 | |
| And two vectors in a turn | 57f375ec | 1.00 to 1.03 | |
| And no NaN tidied, as a bound | 57f375ec | 1.06 to 1.10 | 1.02 |
| Shuffles with AVX2 | 57f375ec | 0.93 to 0.96 | |
| A window in chunks of 192 columns, for the first cache | 57f375ec | 0.80 to 0.86 | 0.86 |
| `u`, `v` and `ocean` from one row, as a bound | 57f375ec | 1.04 to 1.08 | 1.12 |
| And the shard too, so that nothing comes from memory | 57f375ec | 1.10 to 1.15 | 1.23 |

I built the five terms on the strength of a noisy sitting, in which they seemed to gain up to 9%, and took them out again. I had also guessed that the forecast waited for the outer caches. The last two rows say that it hardly does.

The halo's thread has a flat profile. Half as many slabs saved about a sixth of its time in one run, on maps of 270x270. At the real size its buffers would then pass the allocator's threshold for fresh pages, so that was not built.

## "Medium" on 32 cores

On a Zen 3, a `run` of 3.1 s has 0.70 in the forecast's work and 0.74 in the analysis. Ranks wait for each other for 0.73, and for the driver for 0.59.
Of a worker's processor time, 55% is in compiled loops, 22% in Python, polling included, and 13% in the kernel. Python's share has no peak.

With all 32 cores at one stage, the analysis took 4.0 ns an element on some and 7.2 on others, against 3.4 alone. So bandwidth seems to be shared unevenly, and the waiting is for those that get least.
One pass in a cycle would save those about 5 of their 12.7 ns, or 0.55 s, and one of the two waits. **By that estimate it would give about 2.4 s, and not half.** It was not built.

| Five runs in turn, of which the last three had a busy host | Seconds |
|---|---|
| As it is | 3.14, 3.13, 3.39, 4.25, 3.38 |
| The halo before the tiles, and not behind them | 3.15, 2.89, 2.98, 3.53, 3.84 |
| The driver collects no garbage. One full collection falls in its first plan | 3.08, 3.02, 3.91, 3.65, 3.26 |
| Workers pinned to cores | 2.93, 2.89, 3.83, 3.97, 4.43 |
| All three | 2.95, 2.86, 2.93, 3.62, 4.42 |

Together they may be worth 7% on a quiet host. None is clear of the noise, and none was built.
