# The speed targets, side by side

> These figures are from before [stages](stages.md).

Each ratio comes from one sitting on one idle 32-core AMD EPYC VM, the systems taking turns for
three rounds, each in a fresh process. Every answer was checked: against NumPy at "small", and
against the job fused by hand at "medium". Every run is listed, and `benchmarks/results.json` has
the same figures. `make bench` repeats it all and redraws this chart, which is from before stages.

![The main job's time on Skerry and its peers](../docs/images/main-job.svg)


    python benchmarks/compare.py small medium --seed 4171
    python benchmarks/latency.py; .venv-peers/bin/python benchmarks/peers/run.py dtensor dispatch

## The main job's `run`, on 4x8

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

## 512 workers on 32 cores

`python benchmarks/compare.py workers --seed 5209`, at "medium", at 6eda889.

| Seconds | 16x32 | Against | Limit | Ratio | |
|---|---|---|---|---|---|
| First `run` | 15.5, 14.9, 15.8 | 4x8: 9.06, 9.07, 10.54 | 2 | 1.50-1.72 | Holds |
| Second `run` | 13.0, 13.1, 12.8 | 4x8: 8.57, 8.51, 8.84 | 2 | 1.45-1.54 | Holds |
| Start-up | 1.41, 1.33, 1.29 | 512 bare processes: 2.14, 2.08, 1.89 | 2 | 0.64-0.68 | Holds |

The 512 workers' peak is 13 GiB, twice that of 32. These figures are not in `results.json`.

## Latency, on 4x8

Microseconds; each figure is the median of three within a round.

| | Skerry | DTensor | Limit | Ratio | |
|---|---|---|---|---|---|
| Chained `a + b` | 18.8, 17.7, 16.4 | 21.7, 27.0, 20.4 | 2 | 0.66-0.87 | Holds |
| A new shape, 20 in a row | 781, 533, 602 | 25,900, 27,900, 15,700 | 0.1 | 0.02-0.04 | Holds |
| A new shape, then a wait for every worker | 2,530, 2,530, 2,450 | the same, with no wait | 0.1 | 0.10, 0.09, 0.16 | Misses in one round |
| A sum and a read | 2,170, 1,710, 1,940 | 6,990, 6,470, 5,940 | 1 | 0.26-0.33 | Holds |

The third row is mostly the round trip to 32 workers, which DTensor's figure does not include.

## What these figures do not show

- **The peers were tuned on a Xeon, and not again here.** There JAX took 36-42 s at "medium" and
  1.5 s at "small" ([earlier-measurements.md](earlier-measurements.md)), so this machine is hard on
  it: the job fused by hand lost far less. Expect a smaller lead on a Xeon.
- **Dask at "medium" has no time on this machine.** Both tries were cut off by the time allowed for
  a round, which was set from the Xeon's figures. On the Xeon it was behind JAX, at 53 s.
- **DTensor at "medium"** passed 70 GiB within three cycles. The limit is now 85% of the machine's
  memory, which has not been tried, and a failed trial no longer ends the comparison.
- **The whole job against the first version** (3baf1ff) was timed in another sitting: 91.7 to 97.4 s
  then, and 11.9 to 13.2 s now. `compare.py workers --baseline CHECKOUT` repeats that.
