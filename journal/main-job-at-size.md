# What the main job lost at its real size, and where its time goes at "medium"

**Problem.** [On 16 machines](sixteen-machines.md) the forecast cost three times what [its loop](faster-loops.md) should, and at "medium" on 32 cores `run` had gained nothing.
The loops had been tuned on a shard of six depths, on 2x2, with no memory limit. Most of what follows appears only without one of those three.

Unless it says otherwise, a figure is from four cores of an EPYC whose others were all busy, where a fixed loop's time varied by half. Nothing here was timed on a cluster.

## Each change by itself

| What was wrong | Change | Gain |
|---|---|---|
| A halo's box is all of it, and was taken for the tile. At 124 MiB that ruled out whole planes in place, so every result waited in a ring and was copied back | A halo does not count towards a tile's size | 1.27 for the forecast. An early measurement of the whole real shard had 2.01 processor seconds against 1.21, and was not repeated |
| The first step of a stencil waited for `u` and `v`, once they were too large for the second cache | Each later step prefetches one of them, as far ahead as the first step needs | 1.08, and 1.03 for the distance, which is noise |
| With two threads a maximum had too many totals to keep its lanes, and left the sweep | The bound is for each part | 1.13 for the analysis |
| The 32,000 faults a cycle: the spectrum's product packed each block in fresh pages | A large product lets the allocator keep them | 31,000 faults to 4,000, and 50 to 200 ms a cycle |
| A mesh axis of length 1 moves from one dimension to another, so the result seemed not to lie as its input did | `Layout.in_effect` | Under 1.3 shards on such a mesh, where it took a second one |
| Under a limit, all loaded arrays gave way together. Each cycle then read its observations from the store, and so needed a plan of its own | The large go first | The gap before a cycle was 75 ms on 2x2, against about 15 with no limit. A dry run's cycle on 16x32 went from 245 ms to 10; about half of that was its own counting |
| Neighbouring files fill the same huge pages. Two threads of a load that met at one both cleared it | Each file starts at another point | Pages cleared in vain: 6% to 1%, by the kernel's count. The clock could not see it |
| 8,640 rows lie on 512 ranks as 16 or 17 each, and drift right off equal blocks of 17 | A few large rows get files of their own | By a dry run, the save at 3 TB moves 0.26 GB and not 52.5. It costs 4,500 more files |

I had hoped that the load's two threads met at most pages, and that its time would halve. They did not: the first touch already used both cores.
So does every stage over the ensemble, in 32 parts. What runs on one core is the spectrum's product, about 2% of a cycle.

## What failed

The forecast's variants took turns on a shard of 50x10x540x540, on four cores at once, 7 or 11 times. A figure is the median of the ratios to the present loop.

- **Several planes in a tile,** so that `u` and `v` are read less often: 0.90 to 0.96 with two, 0.81 to 0.90 with five, and 0.88 at best with ten.
- **Other windows:** 0.49 with one row, 0.78 with two, 0.96 with four and 0.99 with sixteen. It has eight. Prefetching two windows ahead: 0.97.
- **Several inner loops uncut** (8f03ec3d) was taken out again. Its figures were not kept.
- The first step takes as long as the other two together, and I guessed at nested page walks. In a model in C, **touching each page early** gained nothing.
  **Sharing the shard's prefetches among the three steps** lost again, by up to 18%, whether by thirds or in turns. That step waits for bandwidth, which strangers share.
- **More threads for the first touch.** A GiB took 2.3 s on one thread, 1.2 on two and 1.4 on sixteen, with two cores. Small pages took 0.4, but probably because they had just been freed and the host still had them. That was not followed up.
- **Other settings of Blosc,** on chunks like the job's results. Shuffling bits saves 3% of the bytes for up to 0.25 s/GB more, and doubles the time to decode. Level 9 saves up to 2%, and level 1 up to 0.13 s/GB. Zstd takes four times as long for at most 2%.
  At 7 s/GB for the network, all are about even. The save's profile has no peak: LZ4, copying, CRC and AES each have 4 to 5% of it, and Python 18%.

*Not built: sending less to a slow machine.* The slowest of 16 wrote for 36 s and the median for 27, and about half of a machine's work is receiving. But a file's homes are fixed before the save, and only a cluster could show the gain.

## "Medium" on 32 cores is not halved

`main_job.py --size medium --mesh 4x8`, three runs of each in turn, on a machine that ran nothing else but whose host was busy. All gave one checksum, and matched the job fused by hand.

| Seconds | 1df7273 | ac80b5a7 |
|---|---|---|
| Start | 0.47, 0.65, 0.70 | 0.46, 0.60, 0.75 |
| Load | 0.35, 0.37, 0.42 | 0.37, 0.37, 0.45 |
| `run` | 3.34, 3.43, 4.65 | 3.28, 3.63, 4.22 |
| Save | 1.18, 1.32, 1.49 | 1.09, 1.21, 1.25 |
| All | 5.44, 5.67, 7.26 | 5.34, 5.71, 6.64 |

So nothing was gained. In a quieter sitting, `benchmarks/breakdown.py` gave these medians of three, for a `run` of 3.1 s on the mean rank:

| Where | Seconds | Floor |
|---|---|---|
| The forecast, with 0.16 of waiting for its halo | 0.90 | 0.53: 13 passes over memory, of 41 ms each |
| The analysis | 0.74 | 0.53 |
| Collectives, nearly all of it waiting | 0.50 | |
| The driver plans the first cycle, the second, and the end | 0.30, 0.08, 0.05 | |
| The driver records the other cycles, each after the program's read | 0.21 | |
| Small steps | 0.3 | |

**With all 32 cores at it, the memory is the limit,** so loops that are faster on one core gain nothing. Half of `run` would be 1.55 s, and the 26 passes and the driver take 1.7 as they are.
The driver's profile has no peak: its first cycle is half rules and half passes. To get there, a cycle must be one pass. The forecast and the analysis are parted by a reduction over the surface, so the
surface would have to be forecast first, by itself, and the rest in a stage with rings for every member. That was not built, and several planes in a tile lost above.

Other trials there (973527c6), three runs of each, with plans already cached. `run` took 2.87 to 3.54 s with polling, 2.73 to 3.40 with workers pinned to cores, 3.04 to 3.43 keeping freed memory, 2.98 to 3.21
with eight planes in a tile, 3.10 to 3.42 prefetching `u` and `v`, and 2.67 to 3.34 with the halo fetched before the tiles and not behind them. Four of them together gave 2.79 to 3.31.
The halo's was tried again in whole jobs: 3.11, 3.15 and 3.78 s, beside the table's 3.28, 3.63 and 4.22. That may be a real twentieth, for one-core workers whose neighbours are all on their machine. It was too near the noise to build on.

## Inputs made in the same program

On 2x2, with shards of 131 MB, a limit of 1.3 shards and no spill, the job peaked at 1.12 shards. Its first cycle took 0.4 to 0.7 s, and the others 0.2. That needed no change here.
