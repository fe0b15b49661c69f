# A stencil takes whole rows

**Problem.** Three steps of the main job's stencil took 1.35 to 1.5 times as long as a loop by hand with AVX-512, and 1.2 with AVX2. The first step had 35 regions, of which 30 were
one element wide, and took 47 to 52% of the stage. **The stage is now 1.24 times as fast on rows of 181 and 1.16 on rows of 540, but only 1.08 and 1.06 with AVX2.** The aim was 1.5.

## Method

Stages were pickled from a worker of a 2x2 mesh, with their halos, and each version ran in a process of its own. The processes took turns on one core, 7 to 61 times, and a gain is the
median of the turns' ratios. Every version gave the same checksum. The computer is a Zen 5 whose cores have busy siblings, and two processes of one version differ by up to 5%.
"AVX2" is the same processor, with LLVM told that it is a Zen 3. Nothing was measured on a Zen 3, on an Intel processor, or on 32 cores.

## Where the time went

| Per cent of the stage, before | Rows of 181 | Rows of 540 | 181, AVX2 |
|---|---|---|---|
| The middles of rows: first step, second, third | 33, 15, 15 | 37, 22, 22 | 29, 24, 24 |
| Regions one element wide | 12 | 5 | 6 |
| Finding and setting up regions | 5 | 6 | 4 |
| The ends of rows | 14 | 5 | 8 |

A step has eight additions, which two adders finish in 4 cycles a vector. So the floor is about 0.45 ns an element with AVX-512, and 0.9 with AVX2. A pass over the memory takes 0.25 to 0.32.

## The design

`stages/seams.py` joins the regions along each row. A leaf then has one patch for the middle, and may have another beyond a *seam* at each end. The end of a row is a masked vector,
in which such a leaf is loaded from both patches and blended. Nothing is copied, and a region of over 24 columns is not joined. The steps have 5, 3 and 2 regions, where they had 35, 9 and 2.

| Each change, added to those above it | Rows of 181 | Rows of 540 |
|---|---|---|
| Seams. The east is loaded and not shuffled, so a row needs one masked vector fewer | 1.05 | 1.06 |
| Each seam prefetches its halo. The ends had waited for it, for a quarter of the stage | 1.15 | 1.10 |
| The first step prefetches into the first cache, three or four rows ahead, and not a window ahead into the second | 1.18 to 1.21 | 1.11 |
| Its middle is aligned to what it reads, and not to what it writes | 1.23 | 1.16 |

| Nanoseconds an element: least, median, most | Before | After | By hand | Gain |
|---|---|---|---|---|
| 32x8x181x181 | 1.74, 2.01, 2.84 | 1.42, 1.62, 2.23 | 1.16, 1.44, 1.90 | 1.24 |
| The same, AVX2 | 2.01, 2.32, 3.37 | 1.83, 2.15, 3.18 | 1.53, 2.01, 2.63 | 1.08 |
| 50x6x540x540 | 1.97, 2.07, 2.13 | 1.75, 1.80, 1.82 | 1.47, 1.50, 1.54 | 1.16 |
| The same, AVX2 | 2.06, 2.11, 2.20 | 1.90, 2.00, 2.24 | 1.45, 1.75, 1.88 | 1.06 |

| Stages that it was not tuned to | AVX-512 | AVX2 |
|---|---|---|
| 50x3x360x360: 2, 4 and 8 steps | 1.18, 1.23, 1.23 | 0.99, 1.10, 1.06 |
| The same, with north by `pad`; with vertical mixing | 1.16; 1.10 | 1.10; 1.05 |
| Heat on 3000x3000: one step; four in `float32` | 1.79; 1.12 | 1.88; 1.07 |
| Two steps on 100000x80 | 1.04 | 1.02 |
| Two steps on 300x30000 | **0.97** | **0.94** |

The last row lost 0.91 with AVX-512 until the prefetch's distance went by a tile's rows and not the shard's. AVX2 was not timed again after that.

## Compiling and lowering

A stencil's loop now has three bodies and up to twice the operands. LLVM's second scheduling is now off, which takes 20 to 30% from the analysis's loops. In all, with an empty cache,
the forecast's loops took about 130 ms where they took 125, **but 148 against 94 with AVX2**, where a masked load of booleans is written out lane by lane. The analysis's take a tenth less.
Lowering the two stages takes 20 to 30 ms and 10 to 15, with a flat profile. A form now reuses the boxes that `forms.wide` has inferred, which was a fifth of one profile and is too little for this clock.

## The whole job

Three workers ran 32x8x181x543 on three cores of the crowded computer, five times in turn, with [the product's changes](fused-products.md) too. The stages' gains should save 0.08 s, and **this clock cannot show that.**

| `run`, seconds: least, median, most | Before | After |
|---|---|---|
| First, with empty caches | 1.76, 1.97, 2.31 | 1.90, 2.06, 2.41 |
| First, with an earlier run's caches | 1.23, 1.46, 1.75 | 1.24, 1.49, 1.74 |
| Second (ten runs) | 1.02, 1.13, 1.27 | 1.00, 1.11, 1.25 |

## What failed

- **Sharing the shard's prefetches among the steps** lost again: 0.95 to 0.99 alone, and nothing on top of the near prefetch. I had taken the first step's stall for the memory's bandwidth.
- **Three to six planes in a tile,** so that `u` and `v` come from the second cache: 0.91 to 1.01. As bounds, taking those from one row gave 1.15 to 1.22, and the shard too 1.22 to 1.26. With AVX2 both gave 1.03.
- Ends taken an element at a time with AVX2 were no faster (1.04 and 1.00), so there is one kind of end. They did compile a fifth sooner.
- Windows of half and twice the size, and prefetching arrays under 512 KiB: nothing, or a loss.
- Leaving `u` and `v` unfetched was within the noise here. That prefetch [once gained 1.08](main-job-at-size.md), so it stays.

## What is left

With AVX2 the middles are four fifths of the stage, at about 6.4 cycles a vector for 17 vector operations. Five of those are the mask and the tidying of NaNs.
The hand's loop keeps a step's result in registers for the next, which no pass here can. That, and one pass for each cycle, were not built.
