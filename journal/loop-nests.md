# A stage as one loop nest

**Problem.** A stage was a list of calls that Python made for each tile. The main job's analysis was 13 calls a
tile, `max` went through NumPy, nothing prefetched, and a worker used one core. A prototype that compiled the job's two
large stages whole had halved `run` on a Xeon, but it knew two patterns, in float64.

## The design

- **Three kinds of pass** can be compiled: a fused expression, the reduction of an axis, and a short product. All
  read their sizes and addresses from tables, so one piece of code serves every rank and every size. A small
  compiled loop calls them for many tiles, with no Python between. Any other kernel is called a tile at a time.
- **Registers.** Elementwise members with the same boxes are one pass. Slices are moved up to its leaves.
- **Strips and rings are one mechanism, the sweep.** Passes take a window each in turn. Their lags follow from their
  addresses, and a buffer that only they touch is folded onto the rows that are live. With no lag that is a strip.
- **A reduction across tiles** leaves partial totals in a shared array. So tiles are independent, and threads can share them.
- **A result always takes its input's memory** when the driver says so. If tiles read their neighbours' elements, each
  tile's share waits in a ring until its last reader has run.
- **Effort follows the work.** A stage runs on NumPy, then compiled, then swept, as its estimated time adds up.

The alternative was one function for each stage, as the prototype had. Passes joined by a table share more code between
stages and ranks, and each keeps its twin in NumPy. A call for each window is the price.

## Figures

> [Later ones](first-calls-and-single-lines.md) supersede these.

On a quiet machine of 32 virtual cores (EPYC, family 25, AVX2), on 4x8. Seconds for `run`, as medians of five, from
`benchmarks/main_job.py --warm` and `benchmarks/reanalysis_tiled.py`. They include the new scheduler. The checksums of both
sizes are those of b86cd0c.

| | Tiled by hand | b86cd0c: first | warm | Now: first, empty cache | first | warm |
|---|---|---|---|---|---|---|
| medium | 2.80 | 4.27 | 3.52 | 3.34 | 3.28 | 2.71 |
| small | 0.34 | 1.14 | 0.66 | 1.12 | 0.97 | 0.55 |

After the scheduler's later fixes, alternating three times with a new seed, "medium" took 3.45 to 3.52 s on a first run and 2.65 to 2.68 warm,
against 4.19 to 4.77 and 3.25 to 3.84 at b86cd0c, with the same checksum. Its real peak was 2.44 ensembles against 2.45, so the aim of 2.3 is missed.

Two workers with 32x8x540x540 between them took 4.14 s warm with one core each, and 2.47 with two: 1.68 times the speed,
as the median of three (1.50 to 1.75). A first run gave 1.71.

With 32 processes each running one 67 MB stage at once, in milliseconds (the mean over processes, in two trials):

| | Analysis | Forecast |
|---|---|---|
| Negating the shard in place, which is the memory's limit | 29 to 31 | 29 to 31 |
| The stage, with every tile at one address | 68 to 69 | 44 to 46 |
| The stage | 80 | 60 to 62 |
| Not swept | 84 to 88 | 62 to 66 |
| Not prefetched | 80 to 82 | 63 to 64 |

So arithmetic is now the limit there, and about half of the analysis is its product, which may not use fused multiply-add.
Nothing was measured on a quiet machine with AVX-512. The figures below are from a busy one (EPYC, family 26), and are rough.

## What was learnt

- **I expected strips and rings to be most of the gain. They are about 5%** of the main job's stages. Windows of 4 to 64 KiB,
  and every distance and level of prefetch, were within 15% of each other. Sweeps matter more for long chains:
  `shallow_water` went from 0.074 s to 0.053 on the quiet machine.
- **Copying a halo and its shard into one block,** to spare a stencil its narrow regions, gained nothing, and was removed.
- **A slice in the middle of a formula** ended its loop. The forecast took 15 passes and 50 ms, and takes 3 and 25.
- **Loops over many fields** were slow because every large array began at a page, and so in the same set of the cache.
  Staggering them took 20 float32 fields from 19 ms to 9, and 24 float64 from 16 to 11, with vectors of 32 bytes.
- **System time** in loops over many fields was for results' fresh pages after `mesh.wait()`, which gives the spare ones back
  on purpose. That is unchanged. A stage with an FFT spent a fifth to a half of its time in the system, and I did not find why.
- **With an empty cache the first run at "medium" took 4.66 s,** in one trial, which was also that machine's first job
  (4.09 s now). A worker whose request met a full queue did not wait for the loop. It now asks again, and a large machine has up to four compilers. Turning off LLVM's strength
  reduction cut compiling from 1,070 ms to 660 for 41 loops.
- **Waiting** is mostly for the slowest worker, after the two large stages. The other collectives were about 4% of the run, so
  small all-reduces are not sent together. A worker with a core of its own polls for 2 ms; that was not measured alone.

## Still weak

Margins are computed once within a tile, but again in its neighbour. `exp` and its like, scans and users' functions cost a
call from Python for each tile. A stage with a file, a kernel that keeps state, or anything spilled uses one thread, as does a lazy one.
