# First calls, and one line at a time

**Problem.** Stages had made the main job quick, and other programs much less so. A first call took up to 4.6 times as long as
at a94d961, a model with four fields was slower than at b86cd0c, and whole programs were hiding single lines that were far worse.

Tables are from quiet machines of 32 virtual cores (EPYC, family 25, **AVX2**), on 4x8. Versions took turns, with the same scripts, and
every checksum agreed. **No quiet machine with AVX-512 could be had.** Figures in the text that are marked *busy* are one worker's
processor time on a crowded one that has it, for a shard of 47 MB, and are rough.

## The targets

`benchmarks/main_job.py --warm`, `reanalysis_tiled.py` and `transfers.py`, at ffa7c2c. They are seconds, as medians of five with their ranges.
The host was crowded in the last round, which gave most of our highest figures. The checksums of both sizes are b86cd0c's; "medium" was checked in the first round only.

| | Tiled by hand | b86cd0c | Now | Ratio | Target |
|---|---|---|---|---|---|
| Medium, first, with no loops kept | 2.95 (2.79 to 3.60) | 4.40 (4.11 to 5.40) | 3.34 (3.10 to 3.90) | 1.13 | 1.25 |
| Medium, warm | | 4.02 (3.49 to 5.36) | 2.80 (2.68 to 4.88) | 0.95, or 1.0 of its best | 1.0; **the aim of 0.8 is missed** |
| Small, first, with no loops kept | 0.32 (0.31 to 0.35) | 1.24 (1.08 to 1.31) | 1.07 (1.01 to 1.24) | 3.3 | 3. **Missed** |
| Small, first, with loops kept | | | 0.94 (0.90 to 1.39) | 2.9 | 3 |
| Small, warm | | 0.73 | 0.55 | | |
| Medium on 16x32, first; two runs | | 14.6 (once, earlier) | 14.9, 19.9 | 4.5 of 4x8 | 2. **Missed** |
| The same, warm | | 9.1 | 9.6, 14.1 | 3.4 of 4x8 | 2. **Missed** |
| Two cores over one, warm; three runs | | | 1.46, 1.54, 1.64 | | 1.7. **Missed** |
| Real peak at medium, in ensembles | | 2.45 | 2.45 | | 2.3. **Missed** |
| `asarray`, over a plain copy | | 0.40 | 0.55 (0.52 to 0.60) | | 0.5 |
| `to_numpy` | | 0.29 | 0.57 (0.55 to 0.65) | | 0.5 |

- **Small** took 1.06 at a94d961 (0.98 to 1.17, three runs), so a first run is faster only if its loops have been kept.
- **16x32** puts 16 workers on a core, and each runs the same 1,070 instructions in Python. The profile of a small shard is flat. We tried no other design.
- **Two cores**, with 32x8x540x540 on 1x2, gave 1.4 on a first run. Both large stages are shared evenly. We suspect the memory's bandwidth, but did not show it.
- **The peak** of one worker is 162 MB for a shard of 67. Arrays are 143 of that, since the program keeps its input. The rest is Python's heap (5), the save's chunks (4 more at the peak), scratch,
  and 6.5 of libraries' pages. Those last are counted in every worker though all share them; counted once, the peak is 2.35. We tried no other design.

## First calls

`python benchmarks/analyses/first_calls.py`, at 2db8bb8, in seconds. They are medians of three, and of two for a94d961.
Each round began with an empty cache of compiled loops.

| | First: a94d961 | b86cd0c | Now | Over a94d961 | Later: b86cd0c | Now |
|---|---|---|---|---|---|---|
| `heat` | 0.59 | 0.67 | 0.40 | 0.7 | 0.088 | 0.048 |
| `poisson` | 0.55 | 0.34 | 0.35 | 0.6 | 0.197 | 0.193 |
| `shallow_water` | 0.54 | 0.59 | 0.49 | 0.9 | 0.054 | 0.053 |
| `hydrostatic_levels` | 0.18 | 0.68 | 0.28 | **1.6** | 0.034 | 0.038 |
| `tridiagonal_levels` | 0.26 | 0.36 | 0.39 | **1.5** | 0.072 | **0.095** |
| `softmax` | 0.098 | 0.115 | 0.117 | 1.2 | 0.032 | 0.030 |
| `rotated_tensors` | 0.11 | 0.13 | 0.12 | 1.0 | 0.061 | 0.066 |
| `unit_normals` | 0.17 | 0.16 | 0.08 | 0.5 | 0.039 | 0.020 |
| `standardised_correlation` | 0.146 | 0.168 | 0.174 | 1.2 | 0.027 | **0.042** |
| `bulk_flux` | 0.09 | 0.10 | 0.09 | 1.0 | 0.024 | **0.032** |
| `k_means` | 0.20 | 0.26 | 0.19 | 1.0 | 0.105 | 0.055 |
| `conjugate_gradients` | 0.54 | 0.43 | 0.46 | 0.8 | 0.266 | 0.246 |
| `many_steps` | 0.96 | 3.24 | 1.01 | 1.0 | 0.867 | 0.270 |
| `growing_window` | 0.91 | 1.50 | 0.95 | 1.0 | 0.454 | 0.357 |
| `shrinking_grid` | 2.75 | 3.77 | 2.63 | 1.0 | 0.343 | **0.398** |
| The driver's microseconds a call | 64 | 100 | 142 | **2.2** | 43 | **62** |

Thirteen of fifteen are within 1.2 times, two of them barely. **The driver's cost of a call was not halved.** In a process that had run only five
programs before, it was 85 at first and 45 later, against 124 and 43 at b86cd0c. We did not find why fifteen make it worse; collecting garbage is only a small part of it.
The later calls in bold are the better of the second and the third. A stage is lowered or swept only once it has run often enough,
so some of that work falls in those calls; we did not check that it explains them all.

What was done, none of it timed alone on a quiet machine:

- A small stage runs on whole shards at first sight, and is lowered only if it comes again.
- A long loop of small work leaves in short batches, which soon repeat, and tilings are remembered.
- A candidate plan is dropped by its least cost before its routes are made.
- A shift's elements are counted for all ranks at once. That had been a third of the planning of a new stencil.
- A loop takes about 18 ms to compile for AVX2, and an analysis needs 10 to 30. So 32 workers now have eight compilers, and a worker
  decides whether to wait by the longest of their queues. LLVM's lowest level compiles only twice as fast, so there is no second tier.

No plan is reused when only sizes change. The rest of the driver's profile is flat: no function has over a tenth of it.

## Whole analyses

`python benchmarks/analyses/whole_analyses.py`, in the same sitting. Each cell is a first run and a warm one. Dask and `fuse=False` are single runs.

| | Dask | b86cd0c | Now | `fuse=False` | Dask over now |
|---|---|---|---|---|---|
| `heat_stress` | 0.82, 0.86 | 0.33, 0.12 | 0.23, 0.07 | 0.42, 0.27 | 3.6, 12 |
| `greenness` | 1.20, 1.19 | 0.38, 0.12 | 0.29, 0.10 | 0.79, 0.73 | 4.1, 12 |
| `ocean_eddies` | 0.93, 0.96 | 0.51, 0.27 | 0.53, 0.25 | 0.59, 0.47 | **1.8**, 3.8 |
| `plankton` | [19, earlier](general-speed.md) | 4.08, 0.72 | 0.90, 0.43 | 12.0, 12.5 | 21, 45 |
| `coherence` | 1.74, 1.71 | 1.52, 1.11 | 0.67, 0.56 | 1.08, 0.92 | **2.6**, 3.1 |
| `time_and_space` | 12.6, 12.5 | 6.16, 5.02 | 4.58, 4.34 | 4.60, 4.60 | **2.7**, **2.9** |

`plankton`, the model with four fields, is no longer slower than at b86cd0c. `time_and_space` moves 1.19 inputs for each change.

The system time of FFTs was NumPy's copy of each block into doubles, which came from the system freshly cleared. Blocks are now
smaller than the allocator's threshold. Giving NumPy strided lines took up to 2.5 times as long as transposing them first, and
larger blocks for that transposition gained nothing. NumPy can transform singles as singles, but then its own bits would be lost.

## One line at a time

We timed about 160 single lines beside b86cd0c and NumPy, and traced each that was slow. `python benchmarks/idioms.py` keeps some.
These are milliseconds, and medians of three, at 517b635; the first two rows are at 2db8bb8.

| On 1.5 GB | b86cd0c | Now | What had been wrong |
|---|---|---|---|
| `x.std(0)` | 51 | 25 | It took 92, as one group of a group-by, though each worker had little of the map |
| `nanstd(n, 0)` | 79 | 31 | The same |
| `nanmean(n, 0)` | 53 | 23 | It left the compiled nest; see below |
| `x.reshape(-1, 16).mean(0)` | 412 | 134 | Tiles took a column at a time |
| `x.reshape(-1, 16).std(0)` | 711 | 145 | |
| `x.reshape(-1, 3).max(0)` | 71 | 22 | The same |
| `einsum("tyx,yx->t", x, x[0])` | 31 | 24 | Python was called for each tile |
| `average(x, 0, weights)` | 36 | 25 | The same |
| `nan_to_num(n)` | 125 | 68 | It was not compiled |
| `digitize(x, nine_bins).mean(0)` | 232 | 147 | A search is slower than a few comparisons |
| A resampling of the days, `.mean(0)` | 256 | 196 | Each round's buffers were fresh pages |
| `x[::-1] + x` | 159 | 162 | The same, if the rounds were uneven |
| `x.reshape(146, -1, 360).std(0)` | 357 | 332 | **9 s, against 0.06** (busy); see below |
| `gradient(x, axis=1).mean(0)` | 259 | **278** | Still wrong: the edges keep `y` whole, so the tiles cut rows short |

**A mean over time was not compiled** if its partial totals passed 2 MiB, as those of any large map do. The options were to allow
more, which no plan counts; to keep the reduced axis whole, which a long series forbids; or to fold the totals. The tiles that share
some cells of a result come in a run, so the totals need room for only one run, and its last tile finishes them. A weighted sum is
now a product and then that same reduction. The bits are unchanged.

**A reduction's box lists its reduced dimensions last,** and the tiler read that as their order in memory.

**After an uneven reshape,** a flat array is a shard and a halo, and its reshape was copied: everything between a tile's corners, for each
tile. A stretch of a flat dimension is a few boxes, so workers now address those. Our first cure, cutting a tiny tile again, mended only
two dimensions. A merge of dimensions that have gaps is still a copy. Behind one, `std` and `cumsum` took 2 to 3 times as long as at b86cd0c (busy).
