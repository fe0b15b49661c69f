# The speed targets, side by side

## The job and its variations, against `12385896`

The two commits took turns on 32 EPYC cores that ran nothing else, three times each after one turn that is not counted. The new one was 2e201d98. Every answer of the whole job was checked.

    python benchmarks/main_job.py --size medium --mesh 4x8 --seed 9042 --store FOLDER
    python benchmarks/variations.py --seed 9041

| From start to save, seconds | `12385896` | New | Ratio of medians | Target |
|---|---|---|---|---|
| With the caches of an earlier run | 5.02, 5.11, 4.75 | 3.93, 3.96, 4.14 | 0.79 | 0.6 |
| With empty caches | 5.32, 5.42, 4.88 | 4.47, 4.22, 4.33 | 0.81 | 0.8 |

Each variation was checked against NumPy on a small ocean, and its last spread at full size is the same in both commits, to twelve places.

| `run`, seconds | `12385896` | New | Ratio of medians |
|---|---|---|---|
| Unchanged | 3.11, 3.10, 3.08 | 2.54, 2.64, 2.51 | 0.82 |
| 2 forecast steps | 3.65, 3.35, 3.24 | 2.97, 3.32, 2.99 | 0.89, before the change below |
| 4 forecast steps | 3.64, 3.55, 3.44 | 2.76, 2.90, 2.76 | 0.78 |
| 8 forecast steps | 5.40, 5.01, 5.03 | 4.31, 4.34, 4.38 | 0.86 |
| North by `pad` | 3.32, 2.92, 3.03 | 2.45, 2.53, 2.47 | 0.82 |
| Vertical mixing | 3.14, 3.06, 3.12 | 2.57, 2.71, 2.68 | 0.86 |
| Update by `tensordot` | 3.00, 2.96, 2.85 | 2.46, 2.53, 2.56 | 0.85 |
| Update by `einsum` | 3.16, 2.93, 2.93 | 2.45, 2.46, 2.50 | 0.84 |
| Update transposed | 4.14, 3.88, 4.12 | 3.22, 3.34, 3.37 | 0.81 |
| 49 members | 3.14, 2.99, 3.19 | 2.45, 2.60, 2.54 | 0.81 |
| 64 members | 3.95, 3.84, 3.96 | 3.44, 3.28, 3.42 | 0.87 |
| 65 members | 4.44, 4.39, 4.39 | 3.44, 3.27, 3.42 | 0.78 |
| 100 members | 5.69, 5.90, 5.64 | 4.92, 4.63, 5.11 | 0.86 |

All thirteen gain. At 3 TB they are planned in 5.73 to 6.10 GiB a worker, so all fit in 7.

**Two forecast steps were slower than three,** in both commits. The ensemble's mean had joined the stencil, to save a read that joining the analysis saves too, and so each tile held every member and outgrew the cache.
5e15e3b7 no longer counts such a read in favour of a merge that outgrows the cache. These took turns in another sitting, on a busier host.

| `run`, seconds | 2e201d98 | 5e15e3b7 |
|---|---|---|
| Two steps | 3.63, 3.61, 3.32 | 2.40, 2.70, 2.57 |
| The same with 16 members, on another ocean | 2.47, 2.24, 2.27 | 1.99, 1.92, 1.74 |
| The same with 50 members | 3.26, 3.27, 3.20 | 2.29, 2.27, 2.16 |
| Three steps, whose schedule is the same | 3.10, 3.18, 2.66 | 2.80, 2.74, 2.66 |
| One step, whose schedule is the same | 2.85, 3.00, 2.72 | 2.81, 2.95, 2.63 |

At first every merge had to gain half of such a read. That made k-means store all its distances, as the kept schedules showed. With one step the mean still joins the stencil, and keeping it out gained nothing on 16 cores of a Xeon.

## Every peer, at `a1117ef5`

One sitting on a 32-core AMD EPYC VM of family 25, the systems taking turns for three rounds, each in a fresh process, with every answer
checked. Nothing failed, and no run is left out. `benchmarks/results.json` has the same figures, and `make bench-main-job` repeats them
and redraws this chart. Each round began with `12385896`, and went on in the table's order.

![The main job's time on Skerry and its peers](../docs/images/main-job.svg)

    python benchmarks/compare.py TRIAL --rounds 1 --seed 3250 --cache FOLDER    # for each trial, in each round, "small" first

| Seconds for `run` | small | medium | Peak at medium, GiB |
|---|---|---|---|
| At `12385896`, first run | 1.17, 1.27, 1.08 | 3.86, 3.19, 3.23 | 4.9 |
| At `12385896`, second run | 0.58, 0.52, 0.49 | 3.28, 2.56, 2.57 | |
| Skerry, first run, with its loops yet to be compiled | 1.43, 1.22, 1.22 | 2.71, 2.83, 2.99 | 4.8 |
| Skerry, second run | 0.58, 0.64, 0.59 | 2.36, 2.32, 2.39 | |
| Tiled by hand | 0.34, 0.41, 0.36 | 2.90, 3.25, 3.30 | 4.5 |
| Fused by hand | 0.27, 0.29, 0.42 | 6.62, 6.65, 7.28 | 6.6 |
| JAX under jit | 2.30, 2.25, 2.49 | 67.9, 67.7, 64.9 | 28 to 33 |
| Dask, stencil rewritten | 19.9, 21.2, 25.2 | 93.1, 94.6, 99.6 | 23 |
| DTensor; at medium, extrapolated from 3 cycles of 13 | 6.87, 7.15, 7.03 | 177, 189, 188 | 41 to 45 |
| NumPy; at medium, extrapolated from 2 cycles | 6.28, 7.14, 6.75 | 226, 203, 272 | 22 |

- At "medium" Skerry's first run was faster than the job tiled by hand in each round, by 7, 13 and 9% of that job's time.
- **At "small" the job tiled by hand is still 3.4 times as fast as Skerry's first run,** and 1.6 times as fast as its second.
- The VM ran nothing else. Its cores waited for the host's for 44, 28 and 122 s in all, in rounds of 505, 425 and 445 s, and for under
  2 s in each turn of `12385896`. The third round, which waited longest, has the worst time at "medium" for five of the seven systems.
- All three rounds had the same seed, so the inputs and the expected results were made once for each commit.
- The notes on the peers' tuning and compiling in the sitting at `afe3483` still apply.

### From start to save, against `12385896`

These are the same runs. The total is start-up, load, the first `run` and save, and leaves out Python's start and imports.

| Size | Commit | Start-up | Load | Save | Total, seconds | Median |
|---|---|---|---|---|---|---|
| medium | `12385896` | 0.52, 0.50, 0.49 | 0.37, 0.36, 0.38 | 1.23, 0.96, 1.04 | 5.98, 5.01, 5.14 | 5.14 |
| medium | `a1117ef5` | 0.18, 0.20, 0.17 | 0.39, 0.39, 0.41 | 0.85, 0.94, 0.97 | 4.13, 4.37, 4.53 | 4.37 |
| small | `12385896` | 0.63, 0.50, 0.51 | 0.16, 0.14, 0.16 | 0.30, 0.25, 0.23 | 2.26, 2.17, 1.98 | 2.17 |
| small | `a1117ef5` | 0.23, 0.22, 0.20 | 0.15, 0.13, 0.13 | 0.21, 0.22, 0.19 | 2.01, 1.78, 1.74 | 1.78 |

- At "medium" the median total fell by 15%, the first `run` by 12% and the second by 8%. Every new run of these beat every old one,
  but each gain is smaller than the spread of the old runs, whose first was slow, so three rounds give its size only roughly.
- **At "small" `run` got no faster, and may be slower.** The first run's median rose from 1.17 to 1.22 s, within the old range, and
  the second's from 0.52 to 0.59 s, just above it. A profile later showed one full garbage collection that has moved into
  the second run, and 5% more work for the driver. Most of the total's gain there is start-up.
- Loading at "medium" takes 0.03 s longer. The idle workers' memory, with shared pages counted in each, rose from 1.43 to 1.52 GiB,
  and the peak at "small" from 0.51 to 0.55 GiB.

## Every peer, at `7f39840`

One sitting on a 32-core AMD EPYC VM of family 25, the systems taking turns for three rounds, each in a fresh process, with every answer
checked.

    python benchmarks/compare.py TRIAL --rounds 1 --seed 5830 --cache FOLDER    # for each trial, in each round, "medium" first

| Seconds for `run` | small | medium | Peak at medium, GiB |
|---|---|---|---|
| Skerry, first run, with its loops yet to be compiled | 2.19, 1.64, 1.65 | 3.24, 4.53, 4.04 | 4.9 |
| Skerry, second run | 1.51, 0.83, 0.83 | 2.61, 3.83, 3.51 | |
| Tiled by hand | 1.09, 0.60, 0.35 | 2.69, 4.33, 4.14 | 4.5 |
| Fused by hand | 0.98, 0.62, 0.40 | 6.72, 8.71, 8.21 | 6.6 |
| JAX under jit | 3.16, 2.64, 2.33 | 67.7, 75.2, 70.5 | 28 to 31 |
| Dask, stencil rewritten | 30.3, 30.4, 20.8 | 84.1, 121, 117 | 22 to 23 |
| DTensor; at medium, extrapolated from 3 cycles of 13 | 10.6, 8.16, 7.14 | 188, 220, 212 | 42 to 43 |
| NumPy; at medium, extrapolated from 2 cycles | 8.85, 8.68 | 201, 301, 290 | 22 |

- **The VM ran nothing else, but its host was busy.** Its cores waited for the host's for 262, 956 and 441 s in all, in rounds of
  459, 538 and 497 s. Most medians are worse than in earlier sittings, the peers' too, so compare within a round.
- Skerry's first run at "small" took 1.65 s against 1.11 at `068364f`, and the job tiled by hand 0.60 against 0.40. The two commits were
  not timed in turns at that size.
- Skerry's totals at "medium" were 8.25, 7.09 and 6.45 s. The first holds a save of 4.14 s, against 1.19 and 1.29, whose cause is not known.
- The sitting's time ran out before NumPy's third run at "small", and before the first version, `3baf1ff`, was timed again. Nothing failed.
- The notes on the peers' tuning and compiling in the sitting at `afe3483` still apply.

### From start to save, against `1df7273`

`python benchmarks/main_job.py --size medium --mesh 4x8 --seed 6473`, old and new in turns, with the bytecode compiled and no loop cached.
This was another sitting on the same kind of VM, and a quiet one: its cores waited under 3 s in each run.

| Commit | Total, seconds | Median | `run` alone | Median | Checksum, in all five |
|---|---|---|---|---|---|
| `1df7273` | 6.32, 5.02, 5.75, 6.32, 5.43 | 5.75 | 3.96, 3.21, 3.48, 3.98, 3.36 | 3.48 | `f78de08a` |
| `7f39840` | 4.90, 5.00, 5.80, 5.39, 5.32 | 5.32 | 3.19, 3.12, 3.67, 3.41, 3.37 | 3.37 | `be003e06` |

Both new medians lie within the old ranges, so no gain is shown. The last bits differ, and both match the job fused by hand to 3.8e-14.

## The peers, at `068364f`

One sitting on a quiet 32-core AMD EPYC VM, the systems taking turns for three rounds, each in a fresh process, with every answer
checked.

    python benchmarks/compare.py TRIAL --rounds 1 --seed 2946 --cache FOLDER    # for each trial, in each round

| Seconds for `run` | small | medium | Peak at medium, GiB |
|---|---|---|---|
| Skerry, first run, with its loops yet to be compiled | 1.11, 1.25, 1.08 | 3.38, 4.05, 3.66 | 4.9 |
| Skerry, second run | 0.48, 0.53, 0.49 | 2.72, 2.95, 3.32 | |
| Tiled by hand | 0.39, 0.40, 0.61 | 2.99, 3.02, 3.22 | 4.5 |
| Fused by hand | 0.28, 0.33, 0.25 | 6.45, 6.53, 6.53 | 6.6 |
| JAX under jit | 2.31, 2.60, 2.34 | 69.9, 63.3, 61.9 | 27 to 29 |
| Dask, stencil rewritten | 21.0, 22.7, 22.9 | not measured | |
| DTensor | 7.31, 7.98, 6.47 | not measured | |
| NumPy; at medium, extrapolated from 2 cycles | 6.77, 8.36, 7.43 | 220 | 22 |

- The sitting's time allowed one run of NumPy at "medium", and none of Dask or DTensor. Neither failed.
- **Skerry's medians at "medium" are worse than in the sitting at `afe3483`,** 3.66 s against 3.32 and 2.95 against 2.64, while the job
  tiled by hand is 3% slower. The ranges overlap, and the two commits were not timed in turns, so the cause is not known.
- The notes on the peers' tuning and compiling in the sitting at `afe3483` still apply.

### From start to save, against earlier versions

`python benchmarks/main_job.py --size medium --mesh 4x8`, old and new in turns, with the bytecode compiled, no loop cached and every
answer checked. The second pair is from the sitting above.

| Seed | Commit | Total, seconds | Median | `run` alone |
|---|---|---|---|---|
| 8162 | `1df7273` | 5.86, 5.64, 5.84, 5.89 | 5.85 | 3.70, 3.62, 3.64, 3.71 |
| 8162 | `068364f` | 5.15, 6.00, 5.69, 5.72, 5.75 | 5.72 | 3.35, 3.52, 3.62, 3.60, 3.53 |
| 2946 | `3baf1ff`, the first version | 103.2, 104.1, 94.4 | 103.2 | 101.4, 101.7, 92.0 |
| 2946 | `068364f` | 5.25, 6.32, 5.72 | 5.72 | 3.38, 4.05, 3.66 |

The job is 18 times as fast as in the first version. Since `1df7273` the total has not changed by more than the noise, though 6% fewer
bytes move. That commit's first run of five gave no time, because its set-up lacked threadpoolctl, which the reference needs.

## Every peer, at `afe3483`

One sitting on one idle 32-core AMD EPYC VM, the systems taking turns for three rounds, each in a fresh process. Every answer was
checked: against NumPy at "small", and against the job fused by hand at "medium". A round takes seven minutes.

    python benchmarks/compare.py small medium --seed 7351

| Seconds for `run` | small | medium | Peak at medium, GiB |
|---|---|---|---|
| Skerry, first run, with its loops yet to be compiled | 1.27, 1.21, 1.06 | 3.62, 3.32, 3.07 | 4.9 |
| Skerry, second run | 0.68, 0.61, 0.51 | 3.14, 2.64, 2.61 | |
| At `b86cd0c`, first run | 1.23, 1.13, 1.19 | 5.84, 4.42, 4.34 | 4.9 |
| At `b86cd0c`, second run | 0.78, 0.71, 0.75 | 3.92, 3.73, 3.76 | |
| Tiled by hand | 0.35, 0.34, 0.42 | 2.95, 2.93, 2.88 | 4.5 |
| Fused by hand | 0.57, 0.30, 0.28 | 6.62, 6.54, 6.62 | 6.6 |
| JAX under jit | 2.16, 2.13, 2.28 | 65.2, 62.8, 65.2 | 27 to 37 |
| Dask, stencil rewritten | 21.8, 18.2, 19.1 | 91.7, 98.8, 94.0 | 23 |
| DTensor; at medium, extrapolated from 3 cycles of 13 | 6.51, 6.77, 7.15 | 177, 175, 168 | 41 to 44 |
| NumPy; at medium, extrapolated from 2 cycles | 6.68, 6.03, 6.02 | 195, 204, 194 | 22 |

- A first run at "small" is no faster than it was at `b86cd0c`, and takes over three times as long as the job tiled by hand.
- JAX's and Numba's compiling is left out, and ours is not.
- **The peers were tuned on a Xeon, and not again here.** There JAX took 36 to 42 s at "medium", and Dask 53, so expect a smaller lead on one.
- DTensor at "medium" runs with an allocator that gives pages back, since with its faster setting it does not fit. With that setting
  it took about 100 s on the Xeon.

## Before stages

The rest of this page is from an earlier sitting of the same kind, before [stages](stages.md).

    python benchmarks/compare.py small medium --seed 4171
    python benchmarks/micro/latency.py; .venv-peers/bin/python benchmarks/peers/run.py dtensor dispatch

### The main job's `run`, on 4x8

Skerry keeps no cache on disk, so its first run on a new mesh is as cold as it can be. JAX's
compiling (1.3 s at "small", 1.9 s at "medium") is left out, and so is Numba's.

| Seconds | small | medium | Peak at medium, GiB |
|---|---|---|---|
| Skerry, first run | 0.99, 1.00, 1.04 | 9.60, 9.11, 9.37 | 6.5 |
| Skerry, second run | 0.85, 0.84, 0.91 | 9.09, 8.58, 9.11 | |
| Fused by hand | 0.30, 0.32, 0.28 | 6.64, 6.61, 6.88 | 6.6 |
| JAX under jit | 2.20, 2.19, 2.40 | 66.4, 70.3, 66.9 | 28, 39, 30 |
| DTensor | 7.27, 7.16, 7.35 | stopped past a 70 GiB limit, in one try | |
| Dask, stencil rewritten | 21.9, 22.4 | not measured | |
| NumPy | 7.50, 7.14 | not measured | |

| Target | Limit | Found, round by round | |
|---|---|---|---|
| Medium, over the job fused by hand | 1.5 | 1.37, 1.30, 1.32; cold 1.45, 1.38, 1.36 | Holds, narrowly |
| Medium, times as fast as the best peer | 3 | JAX: 7.3, 8.2, 7.3 | Holds against JAX |
| Medium, cold less warm | 3 s | 0.51, 0.54, 0.26 s | Holds |
| Small, warm, over JAX | 1 | 0.39, 0.38, 0.38 | Holds |
| Small, cold, over DTensor | 1 | 0.14, 0.14, 0.14 | Holds |
| Workers' peak, in ensembles | 4.5 | 3.3 each time; 3.8 with the idle workers' size | Holds |

Skerry's peak is the sum of the workers' high-water marks over load, run and save, less their size
when idle (1.06 GiB, with shared pages counted in each). The peers' is sampled over `run`.

### 512 workers on 32 cores

`python benchmarks/compare.py workers --seed 5209`, at "medium", at 6eda889.

| Seconds | 16x32 | Against | Limit | Ratio | |
|---|---|---|---|---|---|
| First `run` | 15.5, 14.9, 15.8 | 4x8: 9.06, 9.07, 10.54 | 2 | 1.50-1.72 | Holds |
| Second `run` | 13.0, 13.1, 12.8 | 4x8: 8.57, 8.51, 8.84 | 2 | 1.45-1.54 | Holds |
| Start-up | 1.41, 1.33, 1.29 | 512 bare processes: 2.14, 2.08, 1.89 | 2 | 0.64-0.68 | Holds |

The 512 workers' peak is 13 GiB, twice that of 32.

### Latency, on 4x8

Microseconds; each figure is the median of three within a round.

| | Skerry | DTensor | Limit | Ratio | |
|---|---|---|---|---|---|
| Chained `a + b` | 18.8, 17.7, 16.4 | 21.7, 27.0, 20.4 | 2 | 0.66-0.87 | Holds |
| A new shape, 20 in a row | 781, 533, 602 | 25,900, 27,900, 15,700 | 0.1 | 0.02-0.04 | Holds |
| A new shape, then a wait for every worker | 2,530, 2,530, 2,450 | the same, with no wait | 0.1 | 0.10, 0.09, 0.16 | Misses in one round |
| A sum and a read | 2,170, 1,710, 1,940 | 6,990, 6,470, 5,940 | 1 | 0.26-0.33 | Holds |

The third row is mostly the round trip to 32 workers, which DTensor's figure does not include.

### What these figures do not show

- **The peers were tuned on a Xeon, and not again here.** There JAX took 36-42 s at "medium" and
  1.5 s at "small" ([earlier-measurements.md](earlier-measurements.md)), so this machine is hard on
  it: the job fused by hand lost far less. Expect a smaller lead on a Xeon.
- **Dask at "medium" has no time on this machine.** Both tries were cut off by the time allowed for
  a round, which was set from the Xeon's figures. On the Xeon it was behind JAX, at 53 s.
- **DTensor at "medium"** passed 70 GiB within three cycles. The limit is now 85% of the machine's
  memory, which has not been tried, and a failed trial no longer ends the comparison.
- **The whole job against the first version** (3baf1ff) was timed in another sitting: 91.7 to 97.4 s
  then, and 11.9 to 13.2 s now. `compare.py workers --baseline CHECKOUT` repeats that.
