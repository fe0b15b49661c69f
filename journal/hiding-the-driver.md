# Between the main job's two stages, on one machine

**Problem.** At `medium` on 32 Zen 5 cores, a cycle took 137 ms, where two passes over memory take 52. These are a steady cycle's parts, on the mean rank.

| | Before | After the pool was mended |
|---|---|---|
| The halo, fetched before the tiles | 18 | 8 |
| The forecast | 23 | 23 |
| The analysis | 30 | 25 |
| Waiting at the two reductions | 27 | 24 |
| Small steps and their waits | 24 | 22 |
| The driver, from the last reply to the next batch | 15 | 15 |

## Each change by itself

The first five rows are medians of six runs in turn, on 32 quiet Zen 3 cores, with the range. They are from the branch `trial-hiding-the-driver`, whose switches are each set against its plain 2.87 s (2.74 to 3.01). Every run gave the same spread.

| Change | `run`, in seconds | Kept |
|---|---|---|
| A halo of under 16 MiB is fetched before the tiles, on one machine | **2.58** (2.57 to 2.74) | Yes |
| A read is answered before the small work that it does not need | **2.78** (2.70 to 2.87) | Yes |
| And a turn's first large stage leaves as soon as it is recorded | 2.72 (2.67 to 2.80) | No |
| An idle worker touches a spare shard after a load | 2.80 (2.72 to 2.91) | No |
| Workers poll for 50 ms, and not 2, before they sleep | 3.02 (2.86 to 3.16) | No |
| The pool keeps a loop's small buffers | 2.94 (2.83 to 3.01) without it, which is noise. On a Zen 5, with the halo fetched first, a second `run` fell from 1.70 to 1.56 | Yes |
| Workers pinned to cores, on a Zen 5 where two other processes ran | 5.3, against 1.9 | No |

**The pool.** A halo, its four pieces and three maps all differ in size, so each cycle gave back the pages of some to make the others: 610 faults a cycle, and 4 ms of unmapping. Spares of under 8 MiB may now pass the peak by a sixteenth, within the limit.
My first form let any spare do so, which three tests rightly refused.

**The halo.** Within a machine a message is a copy, so the thread that hides it only takes turns with the tiles, and ties each rank to its neighbours slab by slab. On the Zen 5 the two ways were level.

**The answer.** The batch is still planned as one, since one stage makes the number and the other diagnostics. What follows the read is held back until the answer has come, as the control tree carries only the last batch's replies.
Between machines it would cost one more round of the whole mesh, and the driver's 15 ms are nothing beside a cycle of 4 s.

**The early stage** gains 2%, within the noise. It needs a memory of the last turn's lines, and a loop that rebinds its state late would lose the chance to write over it.

**The spare shard** doubles an idle worker's memory on a guess.

## Reductions that do not block

They were not built. On [nine real machines](two-thirds-on-real-machines.md) the same ranks were the slowest throughout: they computed for 70 s of an 82 s `run`, and waited for 13 s in the whole job, its load and save included.
Work during a reduction helps only a rank that waits, so it could gain a few seconds at most.

## Where that leaves one machine

This is "medium" on 4x8, on 32 quiet cores of a Zen 3. Each pair had a new seed and ran in turn, and every answer was checked.

| Seconds from start to save | 12385896 | d89dc421 | Ratio of medians | Target |
|---|---|---|---|---|
| With an earlier run's caches | 5.10, 5.13, 4.94 | 4.04, 4.03, 4.05 | **0.79** | 0.6 |
| With empty caches | 5.61, 5.06, 5.05 | 4.42, 4.45, 4.35 | **0.87** | 0.8 |

Both targets are missed. The start fell from 0.55 s to 0.20, and `run` from 3.15 to 2.58. The load (0.38) and the save (0.87) have hardly moved.

| What is left | Now | Its floor |
|---|---|---|
| The save | 0.80 to 0.87 s, of which the workers have 0.69 to 0.86 | A bare write of its 1.75 GB took 0.42 to 0.47 s |
| A steady cycle | 145 ms: 41 in the forecast, 44 in the analysis, 11 in the halo and 28 in two waits | One pass in place of two |
| The first two cycles | 120 and 60 ms of workers' preparation | Nothing, if lowered stages were kept |

Direct writes made the save slower, at 1.00 to 1.12 s, as they did the bare write, at 0.67 to 0.73. They were not kept.
