# Bringing the compiled loops nearer to loops by hand

**Problem.** Loops written by hand in C gave the main job's bits 2 to 3 times as fast as [our nests](loop-nests.md): on this machine, 0.83
processor seconds against 2.46 for a real shard's forecast (ours with its halo), and 1.36 against 2.66 for its analysis. The aim was twice
the speed, by means that any program gains from. **It reached 1.5 times with AVX-512, and 1.2 to 1.3 with AVX2.**

## Method

Stages were pickled from a worker of a 2x2 mesh, and run alone in one process for each version, on the same data. The versions took turns on
one core, 7 to 31 times. A gain is the median of the turns' ratios, and every version gave the same checksum. Halos were filled beforehand.
The machine is an EPYC of family 26 whose other cores were all busy, so a fixed loop's time varied by half, and **gains under 5% are noise**.
"AVX2" is the same processor, with LLVM told that it is a Zen 3. Nothing was measured on an Intel processor, or on 32 cores.

## Figures

Processor milliseconds for one run of the stage: the least, the median and the worst. "Before" is deade01c.

| Shard and stage | Before | After | Gain |
|---|---|---|---|
| 50x6x540x540, forecast | 188, 212, 253 | 118, 131, 220 | 1.49 |
| The same, analysis | 244, 280, 369 | 153, 183, 261 | 1.58 |
| Two threads, forecast | 204, 215, 237 | 145, 159, 193 | 1.35 |
| Two threads, analysis * | 275, 393, 427 | 161, 286, 351 | 1.38 |
| AVX2, forecast | 209, 233, 258 | 165, 190, 223 | 1.22 |
| AVX2, analysis * | 370, 464, 496 | 286, 341, 368 | 1.29 |
| 32x8x182x181, forecast | 16.0, 17.9, 20.5 | 13.2, 15.4, 17.5 | 1.16 |
| The same, analysis * | 17.0, 22.5, 29.5 | 12.3, 16.1, 20.8 | 1.40 |
| 50x3x540x540 in float32, forecast | 51, 57, 69 | 32, 39, 48 | 1.46 |
| The same, analysis * | 76, 82, 84 | 44, 53, 59 | 1.55 |
| 50x3x540x540, eight steps | 241, 263, 288 | 146, 201, 221 | 1.27 |
| 50x3x540x540, with vertical mixing | 107, 129, 151 | 83, 95, 147 | 1.28 |
| 3x50x540x540, with vertical mixing | 194, 217, 255 | 144, 171, 211 | 1.21 |
| 100x2x540x540, analysis | 495, 515, 637 | 452, 486, 602 | 1.07 |

\* With the product's formula and the untidied buffers, which were then taken out. They were worth 3% at most.

For the first two rows, the loops by hand take 80 and 136 ms at best. A pass over the memory takes 23 to 43, and the product's
multiplications and additions alone take 80. That product is now three fifths of the analysis, and its loop has nothing else in it. So the
analysis is within an eighth of the loop by hand, which is itself not quite twice as fast as the old one.

Of the ten programs in `benchmarks/fusion.py`, `speeds` is twice as fast, and the two stencils' stages gain 1.1 to 1.2. The rest are within the noise,
but for `reused`, which other work made faster. No line of `benchmarks/idioms.py` was slower beyond the noise, in one run of each version.

## Each change

The last column is the gain with only that change switched off, where all of them together gave 1.46 for the forecast and 1.63 for the analysis.

| Change | Why it helps | Without it |
|---|---|---|
| **Whole planes in place** (`forms.wide`) | Tiles that overlap must wait in a ring and be copied back. Once the loops are compiled and swept, a tile needs only a few rows of scratch, so the worker leaves the innermost loop uncut. NumPy keeps the driver's tiles | 1.08 |
| **Aligned rings, and neighbours by shuffles** | Every misaligned vector of 64 bytes spans two lines. Whether two leaves are neighbours is checked for each row by their addresses, so the compiled code assumes nothing | 1.19 |
| **No prefetch of broadcast operands** | The processor sees their rows coming, and the instructions only cost | 1.27 |
| **The product prefetches for its sweep** | The first mean asked for 200 lines at once, and waited. Now one is asked for with each term | 1.38 |
| **`max` in the sweep** | A reduction with no order keeps a line of totals, so its terms can be swept. Alone, it read the tile again from the third cache | 1.37 |
| **Formulas inside their reductions** (`inlining`) | Their terms are never stored. The last group has exactly the terms that are left, with no masks | 1.45 |
| Blocks of five rows, where four would waste some | 4% less arithmetic for 50 members | 1.66: noise |

Three more were measured against the commit before each:

- Regions one element wide are taken without masks: 1.14 on rows of 181, and nothing on rows of 540.
- A folded buffer's planes are moved together. That lets a stencil in three dimensions have whole planes: 1.35. The analysis's scratch fell from 372 kB to 19, with no gain in time.
- A stencil is not swept along its rows, where it could not be folded: 1.2 with 50 depths.

## What failed

- **Copying the shard and its halo into an aligned ring** (68a97c5d), so that the first step has 9 regions and not 35: 1.27, against 1.56 without. It is the second time that this has lost.
- **Sharing the prefetches among the three steps** (the same commit): 1.39 against 1.56. The first step still waits for memory, for a quarter of the stage.
- **Finishing a formula in the product's registers, and not tidying NaNs that no reader could see** (13494614). I expected 8% from the profile. It was 0 to 3%, for 130 lines.
- **Preferring sweeps whose passes overlap** (9a95eb53). Around a periodic depth, each pass waits for the whole of the last, which looks useless. But rows of 50 planes in turn read memory worse: 1.03 against 1.25.
- Shuffles with AVX2: 1.22 against 1.18 on long rows, and 0.87 against 1.03 on short ones. That loop is bound by its arithmetic, so it keeps its loads.
- Vectors of twice the width, other levels of prefetch, windows of 8 and 32 KiB, and huge pages for scratch: nothing beyond the noise, or worse.
- In a model in C, planes taking turns at a band, so that `u` and `v` stay cached, gained nothing. With both in the first cache it was 18% faster.
- My first shuffled loop was slower than the old one. The leaf that prefetched had become a shuffle, and so no longer did.

## Not built

**One loop for all of a chain's steps.** In the model in C, separate passes with aligned rings and shuffles took 103 ms, where the single loop takes 80 to 100 and
our old way 150 to 170. So it is worth about an eighth, and every seam and halo would need a path through it. Ends of rows, thin regions and tables take most of
the rest of our 118.

More than 64 members go through BLAS, whose kernel is half of the stage. Giving it the tile's own memory, and not a copy, made that product a fifth faster in a trial,
with the same bits. It was not built, because `_lanes` would have to vouch for strided blocks too.

With the shard of "medium" on 2x2 and four shared cores, three first runs in turn took 2.73 to 3.16 s before and 2.38 to 2.72 after, from an empty cache of
code. From a warm one they took 2.39 to 2.75, and 1.91 to 2.85. That is mostly noise, includes the other changes of the time, and is far from half.
The two stages are under half of such a run. The rest is the driver's first planning, first touches of pages, halos and waiting.
Compiling the two takes about as long as it did, 0.3 s, and LLVM's level 1 would save only a tenth of that.

## The whole job at "medium", on 32 cores

`main_job.py --size medium --mesh 4x8` on an otherwise idle EPYC, five runs of each in turn after a first. Both gave one checksum, and matched the job fused by hand.

| Seconds: least, median, most | 1df7273 | d83bbff2 |
|---|---|---|
| Start | 0.50, 0.54, 0.63 | 0.45, 0.50, 0.54 |
| Load | 0.35, 0.35, 0.37 | 0.38, 0.39, 0.43 |
| `run` | 3.49, 3.58, 3.69 | 3.33, 3.57, 3.59 |
| Save | 1.20, 1.27, 1.32 | 0.99, 1.12, 1.16 |
| All | 5.64, 5.74, 5.91 | 5.19, 5.54, 5.62 |

The aim was half. So the faster loops, the hidden halos and the fewer rounds together gain nothing in this `run`, and the load is a tenth slower.
