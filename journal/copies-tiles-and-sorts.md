# Everyday operations again: copies, tiles and sorts

[The first pass](everyday-in-memory.md) left 1 GB in memory at 1.37 times the best peer's speed, with twelve rows under 0.7. The aim is 2, and none.
**It is still missed:** the mean is 1.63, and 11 rows are under 0.7. Profiles of one worker showed strided copies, Python for each tile, and needless sorts.

## What was kept

Milliseconds for 1 GB on eight cores of a quiet machine without AVX-512, while three other rows ran on its other cores. Each is the range of three
alternating runs' best times. Old is 45ff094a, and new is e9760845 less its last merges. The changes were not timed one by one, so each row names all that touch it.

| | Old | New | Why |
|---|--:|--:|---|
| `unique` | 740-868 | 196-215 | Integers that lie close together are counted, and not sorted |
| `argsort` | 1391-1547 | 508-558 | A lopsided slice is shared out first. One worker had all of this one |
| `quantile` | 450-455 | 198-208 | Brackets |
| `fft(x, axis=1)` of reals | 470-506 | 275-321 | Tiles, transposes |
| `fft_2d` | 588-641 | 478-507 | The same, and in place |
| `fft_3d` | 1385-1631 | 937-1190 | Likewise |
| `sort_rows` | 599-667 | 463-544 | Tiles |
| `exp_f32` | 165-168 | 129-145 | Tiles |
| `xr_anomaly` | 340-374 | 301-354 | Tiles |
| `exp_log` | 347-364 | 351-381 | Tiles gain nothing where the function is this slow |
| `transpose` | 310-362 | 224-266 | Transposes |
| `take_points` | 169-204 | 150-175 | A loop that prefetches, at 4.4 ns an element for NumPy's 8.2 |
| `xr_apply_ufunc` | 2150-2814 | 2207-2412 | Less Python round each call, which is within the noise |

The medium main job took 2.50-2.69 s warm before, and 2.51-2.70 s at 95b82ad5.

- **Brackets.** A sample of a 128th puts a mark 3.5 deviations to each side of each quantile, so that comparisons can do the counting. If a bracket misses,
  or one worker holds too much of it, the old way follows, and one pass is lost. That way sorts every tile.
- **Tiles.** A short stage that calls NumPy takes tiles of 512 KiB, if its limit is 256 MiB or more. They are sized in bytes, since a temporary of 1 MiB comes from the system
  each time. It costs up to four times the scratch. A user's function keeps its small tiles, which also pace its checks.
- **Transposes.** The compiled loop takes sides under 16, and follows and prefetches whichever array has its rows further apart. Writing a turned block
  back went from 5-7 GB/s to 11-14 for rows of 45 to 700 elements. For three columns NumPy is twice as quick, so it keeps those.
- **In place.** A complex transform turns each block in the cache, and not the array. At first every transform did. But `rfft` of the first axis then added 1.2 shards
  for 0.26, since a strip of columns frees no page. A test caught that.

## What lost

| Tried | Result | Commit |
|---|---|---|
| A compiled copy of strided rows, with prefetching | 5-16 GB/s, where NumPy's is 7-26 | 7791c7ed |
| Ordering a batch by owner with a compiled count | 2.5 ns an item, as NumPy's radix sort is | 46c2fb12 |
| A compiled `bincount`, with eight counters a bin | 0.8 ns for 1.2 with AVX-512, but on the other machine `histogram` went from 78-89 ms to 88-108 | e9760845 |
| Turning the blocks of quantiles without first copying them | `median_0` went from 553-606 ms to 589-644. We blame that change, but did not time it alone | e9760845 |
| `einsum` by BLAS, or in five other shapes of tile | Within the noise for eight sets of weights. BLAS was twice as quick for 16, and half as quick for three | Only constants changed |

We had guessed that reading a strided piece straight from another process would mend the moves. A trial of `process_vm_readv` showed that each remote run
costs about 500 ns. Beside packing first, it lost for runs of 1,440 bytes (2.0 GB/s for 3.4), drew at 5,760, and won at 120,000 (10.4 for 4.9).
Scattering on arrival gained a fifth at best. Packing is 2-12% of these rows, so it was not built.

## The table

Warm milliseconds from one run of `benchmarks/analyses/everyday.py --sizes large` at 95b82ad5, on that machine. No answer was wrong. Four parts of the script ran at once, on eight cores
each, so rows that wait for memory are slow and vary by up to twice, for peers too. `arithmetic` has not changed, and had 1.10 before. `take_points` owes most of its rise to a slow run of JAX's.

| | Skerry | Best peer | Speed |
|---|--:|---|--:|
| `arithmetic` | 160 | jax 88 | 0.55 |
| `exp_log` | 351 | dask 438 | 1.25 |
| `sin_cos` | 325 | numba 792 | 2.44 |
| `power` | 469 | numba 421 | 0.90 |
| `cubic` | 102 | jax 103 | 1.00 |
| `exp_f32` | 138 | jax 118 | 0.85 |
| `hypot_f32` | 80 | jax 53 | 0.67 |
| `where` | 76 | jax 103 | 1.35 |
| `stencil` | 107 | jax 96 | 0.90 |
| `argmax_0` | 54 | jax 178 | 3.33 |
| `average_0` | 36 | dask 180 | 5.02 |
| `cumsum_0` | 129 | dask 369 | 2.85 |
| `median_0` | 523 | dask 510 | 0.98 |
| `sort_rows` | 415 | dask 229 | 0.55 |
| `take_days` | 108 | jax 64 | 0.59 |
| `mask` | 448 | dask 219 | 0.49 |
| `reshape` | 75 | dask 86 | 1.14 |
| `redistribute` | 262 | numpy 166 | 0.63 |
| `einsum` | 117 | numpy 42 | 0.36 |
| `fft_2d` | 708 | jax 201 | 0.28 |
| `fft_3d` | 1562 | scipy 422 | 0.27 |
| `nanmean_0` | 21 | dask 180 | 8.53 |
| `nanstd_1` | 49 | numbagg 114 | 2.34 |
| `nanmax_2` | 46 | dask 116 | 2.52 |
| `sort` | 1123 | numpy 2308 | 2.05 |
| `argsort` | 541 | numpy 3658 | 6.76 |
| `quantile` | 226 | numpy 2683 | 11.90 |
| `histogram` | 77 | numba 33 | 0.43 |
| `interp` | 187 | dask 897 | 4.79 |
| `take_points` | 153 | jax 196 | 1.28 |
| `unique` | 212 | numpy 1795 | 8.45 |
| `transpose` | 235 | dask 174 | 0.74 |
| `matmul` | 1793 | numpy 1371 | 0.76 |
| `tall_qr` | 673 | dask 5420 | 8.05 |
| `tall_svd` | 1291 | dask 5250 | 4.07 |
| `xr_std` | 72 | xarray 294 | 4.11 |
| `xr_weighted` | 236 | dask 474 | 2.01 |
| `xr_groupby` | 145 | xarray 219 | 1.51 |
| `xr_anomaly` | 461 | dask 1698 | 3.68 |
| `xr_resample` | 195 | dask 365 | 1.87 |
| `xr_rolling` | 348 | xarray 353 | 1.01 |
| `xr_coarsen` | 131 | dask 515 | 3.93 |
| `xr_quantile` | 559 | dask 654 | 1.17 |
| `xr_ffill` | 246 | dask 398 | 1.62 |
| `xr_interp` | 244 | dask 515 | 2.11 |
| `xr_polyfit` | 188 | dask 458 | 2.44 |
| `xr_corr` | 164 | dask 2674 | 16.28 |
| `xr_apply_ufunc` | 2450 | distributed 1156 | 0.47 |

What [was left](everyday-in-memory.md#what-is-left) before still is, but for `exp_f32`. In `xr_apply_ufunc` the user's function is about 36% of the time,
the move 25%, and putting the script's settings in place 13%.

## As it was ported

All of the above was [kept aside](work-kept-aside.md), and its figures are from then. Two pieces would have changed bits, and were narrowed.

- **A transform stays in place only if none of its axes is split.** Otherwise the planner chose another layout than the transpose had given, and a later sum rounded differently.
  A comparison of 184 results with the code before showed that. So the gains of `fft_2d` and `fft_3d` above may not hold.
- **A line with a negative zero is not bracketed.** The first form gave every zero a plus sign. Looking for one takes another pass over each tile.

These are the same lines of code on a quarter of the size, in milliseconds on 2 by 2 workers. Each is the best of three, in two alternating turns. The machine was crowded, and tests shared the four cores.
Only `unique` and `quantile` gained beyond doubt. `exp_f32` and `fft_2d` were quicker in both turns, but within the noise.

| | b38a913e | Ported |
|---|--:|--:|
| `unique` | 619, 406 | 173, 247 |
| `quantile` | 551, 380 | 176, 226 |
| `argsort` | 731, 348 | 399, 672 |
| `fft_2d` | 611, 543 | 455, 530 |
| `exp_f32` | 75, 104 | 61, 82 |
| `sort_rows` | 320, 338 | 217, 388 |
| `take_points` | 271, 245 | 238, 254 |
