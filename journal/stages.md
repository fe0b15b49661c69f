# Stages

## The problem

At a94d961 a cycle of the main job read the ensemble eight times and wrote it five. The job
[tiled by hand](../benchmarks/reanalysis_tiled.py) makes two passes, and was three times as fast. The library
had to find such a schedule for any program, and change no bit in doing so.

## The design

Each kernel says which box of its operands a box of its result needs. The driver follows those claims back
from a stage's results to estimate a tiling's cost, and merges while that falls. Workers then find the exact
boxes for themselves, so a poor estimate costs time and never an answer. [The architecture](../docs/architecture.md)
follows one stage through.

| Question | Options | Choice |
|---|---|---|
| Where a stage ends | Fixed rules for each kind of step, as before; or a cost | A cost, tried on the few stages that share a large array with each cone |
| Chained shifts | Teach stages about ghost cells; or rewrite the graph on wider arrays | The rewrite. Later passes and the workers know nothing of it |
| Reductions and products in loops | Compile a whole stage as one loop; or call a kernel for each tile | A kernel for each tile. Any NumPy function can then be a member, for some tens of microseconds a tile |
| Transcendentals | A vector library everywhere; or NumPy's loops on tiles | NumPy's, so that fused and unfused bits agree |

Only the chosen options were built. The size of a tile was measured (a warm `run` at "medium" on 4x8, before the kernels
were [fitted to AVX2](summation-order.md)):

| Elements | 8,192 | 16,384 | **32,768** | 131,072 |
|---|---|---|---|---|
| Seconds | 5.79, 5.80 | 4.98, 5.12 | 4.47, 5.98 | 8.01, 9.08 |

## The main job

On an idle 32-core AMD EPYC, old and new in turn, three times each. Answers were checked in every run at "small", and in one at "medium".

    python benchmarks/main_job.py --size medium --seed 71 --warm
    python benchmarks/reanalysis_tiled.py medium

| Seconds, on 4x8 | a94d961 | 6b77545 | By hand | Aim |
|---|---|---|---|---|
| "medium", `run` | 9.19, 7.86, 7.92 | 4.12, 4.11, 4.17 | 2.84, 2.73, 2.77 | 1.25 times by hand. **Missed: 1.5** |
| The same, a second time | 8.22, 7.71, 8.12 | 3.46, 3.32, 3.36 | | 1.2 |
| "medium", start to save | 10.93, 9.59, 9.77 | 6.14, 6.03, 6.32 | | 0.6 of the old. **Missed: 0.63** |
| "small", `run` | 1.01, 1.02, 0.93 | 1.16, 1.07, 1.14 | 0.33, 0.32, 0.32 | 2.5 times by hand. **Missed: 3.5, and slower than the old** |
| The same, a second time | 0.81, 0.82, 0.79 | 0.64, 0.61, 0.66 | | 2.0 |
| "small", start to save | 1.85, 1.85, 1.77 | 2.11, 2.00, 2.07 | | |
| "medium" on 16x32, `run`, once | 15.4 | 13.5 | | Twice 4x8. **Missed: 3.3.** It took 29.2 on a crowded host |
| Real peak, in ensembles | 3.27 | 2.45 | | 2.3. **Missed** |

The job by hand is timed after it has been compiled, and ours before. That difference, 0.5 to 0.8 s, is most of the
miss: rules and passes on the driver, then lowering on every worker, one after the other. On 16x32 sixteen workers
share each core, and each pays the lowering.

Arrays take 2.13 ensembles, of which the caller's input is one. The rest is about 20 MB a worker of code and buffers. A dry run
predicts 2.46.

On 2x4 with `--shards 1.4`, `run` took 9.2, 10.5 and 14.1 s, against 11.0, 10.5 and 14.0 with no limit, in 1.20 ensembles
against 2.20. A test checks that the bits are the same. "Tidewell" on 16x32 is planned, from load to save, in 5.95 GiB a worker.

## Other programs

`python benchmarks/analyses/programs.py LIBRARY --scale 0.5`, on the same machine at aa48a2e. Each figure is the median of three rounds, in
milliseconds: the best later call, and in brackets the first. All four gave the same checksums. NumPy ran once, on one core of a busy Xeon.

| | Skerry | a94d961 | JAX under jit | NumPy |
|---|---|---|---|---|
| Heat, by slice assignment | 80 (944) | 486 (696) | 2,945 (3,063) | 2,843 |
| Poisson, reading a scalar | 204 (460) | 440 (540) | 2,259 (2,501) | 1,797 |
| Shallow water | 58 (1,035) | 392 (464) | 728 (891) | 1,986 |
| Hydrostatic, by levels | 37 (404) | 46 (182) | 344 (647) | 131 |
| Tridiagonal, by levels | 62 (268) | 99 (212) | 264 (667) | 231 |
| Softmax | 46 (72) | 52 (89) | **15** (69) | 235 |
| Rotated tensors | 66 (107) | 61 (92) | 255 (336) | 362 |
| Unit normals | 48 (496) | 59 (304) | 229 (334) | 236 |
| Standardised correlation | 48 (117) | 39 (82) | 546 (733) | 537 |
| Bulk flux | 36 (78) | 29 (71) | **22** (182) | 615 |
| k-means | 155 (293) | 127 (222) | **42** (221) | 952 |
| Conjugate gradients | 457 (641) | 420 (721) | 935 (1,221), two rounds | 3,432 |

JAX wins three. Five are no faster than before, and **most first calls are slower**: a long stencil takes 0.3 to 0.4 s to plan, half of
it in deepening halos and half in trying merges. For short jobs that is the next bottleneck.

Veros's kernels in pyhpc-benchmarks, unchanged, at 16 million cells, on an idle 32-core Xeon. One round of five calls, with equal checksums:

| | Skerry on 4x8 | Its first call | JAX | Its first call |
|---|---|---|---|---|
| Equation of state | 0.13 to 0.16 s, **1,303 MiB** | 0.53 s | 0.17 s, 969 MiB | 0.42 s |
| Isoneutral mixing | 0.31 to 0.34 s, 7,126 MiB | 1.69 s | 1.58 to 2.10 s, 10,248 MiB | 1.50 s |

Our memory is what all workers added, and JAX's is its whole process.

## Wrong guesses

- **That merging greedily would do.** It glued `0.5 * u` and the ensemble's mean into the forecast, whose tiles then had to suit
  all three. A merge must now lower the estimated cost.
- **That every selection should be stored.** The edge rows in `concat([t[1:], t[-1:]])` then cut the deep halo in three.
- **That an assignment can always be a view.** Ten turns of `t[1:-1] = ...` kept twelve shards. One now hides the last to the same window.
- **That one cycle stands for all.** With no read between cycles, a batch holds several, and only the first got a deep halo: the later
  ones began from a value that was not known to be stored.
- **That a plane always fits in a tile.** Tidewell's are 540 by 540, just too large, so the forecast could not work in place and needed 11 GiB.
  When memory is short, tiles may now be four times as large. Planes over 8 MiB still take two shards.
- **That a load over half the limit should be streamed.** The main job then could not work in place either, and its dry run spilled 64 TB.

Stores that bypass the cache, which [had helped](fusion.md), were removed because a stage reads back what it has just written.
That was reasoned, and not measured.
