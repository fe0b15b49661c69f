# Everyday operations in memory, beside the best peer

The aim was a geometric mean of twice the best peer's speed over the 48 rows of `benchmarks/analyses/everyday.py` that are large and in memory,
and no row under 0.7. **It was missed.** No answer was wrong. Old is 1df7273, and new is 852ac33.

| | Old | New | New rows under 0.7 |
|---|--:|--:|--:|
| A: 1 GB on eight cores of a quiet machine without AVX-512 | | 1.37 | 12 |
| B: 0.5 GB on four cores of a busy machine with AVX-512 | 1.03 | 1.60 | 9 |

The designs are [formulas](formulas.md), [folds](folds.md), [runs](runs.md) and [FFTs in singles](ffts-in-singles.md). Three smaller changes:

- Sums with up to sixteen sets of weights are compiled, where the limit was four. That is all of `einsum`'s gain.
- Linear `interp` along one dimension takes its rows as they lie, and ships no function. That is `xr_interp`'s.
- Unless Dask was installed, xarray had its `quantile` applied as a user's function. That is `xr_quantile`'s on A.

## The table

Times are warm milliseconds, from one run of the script, and rows that nothing changed moved by up to half. On A, two or three parts of the script ran at once
on different cores, and the old commit had no peers installed. Its `xr_ffill` is from an earlier run, and its `xr_corr` was not timed.
A's default placement splits time and longitude, and B's only time.

| | A, old | A, new | A, best peer | A, speed | B, old | B, new | B, old speed | B, new speed |
|---|--:|--:|---|--:|--:|--:|--:|--:|
| `arithmetic` | 76 | 72 | jax 79 | 1.10 | 30.2 | 24.2 | 1.12 | 1.31 |
| `exp_log` | 417 | 469 | dask 364 | 0.78 | 70.1 | 116 | 1.74 | 1.31 |
| `sin_cos` | 894 | 311 | numba 662 | 2.13 | 585 | 160 | 0.98 | 4.26 |
| `power` | 414 | 411 | dask 327 | 0.80 | 65.7 | 109 | 1.59 | 1.09 |
| `cubic` | 471 | 58 | jax 60 | 1.03 | 879 | 26.3 | 0.04 | 1.05 |
| `exp_f32` | 189 | 170 | jax 92 | 0.54 | 74.0 | 101 | 0.97 | 0.79 |
| `hypot_f32` | 330 | 68 | jax 54 | 0.79 | 259 | 46.9 | 0.20 | 0.63 |
| `where` | 63 | 61 | jax 56 | 0.92 | 56.1 | 44.9 | 1.10 | 1.18 |
| `stencil` | 66 | 52 | jax 55 | 1.06 | 41.8 | 46.3 | 1.25 | 1.60 |
| `argmax_0` | 56 | 52 | jax 162 | 3.12 | 45.5 | 54.5 | 3.78 | 3.27 |
| `average_0` | 34 | 30 | dask 168 | 5.60 | 32.1 | 27.4 | 3.73 | 4.76 |
| `cumsum_0` | 208 | 117 | dask 317 | 2.71 | 169 | 94.3 | 1.03 | 1.92 |
| `median_0` | 556 | 750 | dask 556 | 0.74 | 333 | 369 | 1.25 | 1.30 |
| `sort_rows` | 571 | 547 | dask 213 | 0.39 | 153 | 169 | 0.74 | 0.78 |
| `take_days` | 200 | 146 | dask 72 | 0.49 | 179 | 83.6 | 0.26 | 0.58 |
| `mask` | 935 | 316 | dask 172 | 0.54 | 506 | 202 | 0.30 | 0.94 |
| `reshape` | 60 | 59 | jax 75 | 1.27 | 43.3 | 42.9 | 0.93 | 1.32 |
| `redistribute` | 187 | 214 | numpy 138 | 0.64 | 83.6 | 102 | 0.83 | 1.11 |
| `einsum` | 301 | 129 | numpy 32 | 0.25 | 184 | 85.3 | 0.14 | 0.43 |
| `fft_2d` | 746 | 555 | jax 121 | 0.22 | 332 | 239 | 0.33 | 0.50 |
| `fft_3d` | 1091 | 1039 | scipy 206 | 0.20 | 577 | 755 | 0.51 | 0.38 |
| `nanmean_0` | 34 | 27 | numbagg 158 | 5.85 | 25.7 | 26.3 | 3.05 | 2.99 |
| `nanstd_1` | 61 | 48 | numbagg 181 | 3.77 | 30.3 | 30.5 | 3.95 | 4.21 |
| `nanmax_2` | 38 | 38 | dask 88 | 2.32 | 18.8 | 23.8 | 3.04 | 3.03 |
| `sort` | 987 | 935 | numpy 2764 | 2.96 | 807 | 1077 | 0.93 | 1.09 |
| `argsort` | 1342 | 1347 | numpy 2083 | 1.55 | 385 | 572 | 1.24 | 1.27 |
| `quantile` | 514 | 479 | numpy 2576 | 5.38 | 246 | 281 | 4.46 | 3.71 |
| `histogram` | 286 | 50 | numba 34 | 0.68 | 140 | 56.6 | 0.12 | 0.45 |
| `interp` | 878 | 203 | dask 849 | 4.18 | 781 | 117 | 0.95 | 6.61 |
| `take_points` | 184 | 187 | jax 66 | 0.35 | 155 | 153 | 0.21 | 0.28 |
| `unique` | 766 | 867 | numpy 1477 | 1.70 | 419 | 387 | 1.36 | 1.41 |
| `transpose` | 263 | 236 | dask 95 | 0.40 | 188 | 139 | 0.56 | 0.69 |
| `matmul` | 2076 | 1466 | numpy 1397 | 0.95 | 1109 | 928 | 0.76 | 0.79 |
| `tall_qr` | 676 | 730 | dask 3691 | 5.06 | 474 | 433 | 3.39 | 3.35 |
| `tall_svd` | 958 | 1075 | dask 3890 | 3.62 | 659 | 559 | 2.65 | 2.75 |
| `xr_std` | 58 | 36 | xarray 222 | 6.17 | 39.4 | 31.7 | 3.57 | 4.80 |
| `xr_weighted` | 130 | 164 | dask 326 | 1.99 | 82.0 | 57.0 | 3.39 | 4.27 |
| `xr_groupby` | 410 | 148 | xarray 182 | 1.23 | 225 | 87.9 | 0.63 | 1.80 |
| `xr_anomaly` | 577 | 384 | dask 1178 | 3.07 | 285 | 174 | 2.63 | 4.81 |
| `xr_resample` | 469 | 165 | dask 320 | 1.94 | 294 | 80.3 | 0.94 | 3.10 |
| `xr_rolling` | 395 | 339 | xarray 331 | 0.98 | 166 | 236 | 0.82 | 0.75 |
| `xr_coarsen` | 186 | 137 | dask 462 | 3.37 | 102 | 109 | 3.48 | 3.67 |
| `xr_quantile` | 2805 | 671 | dask 719 | 1.07 | 507 | 424 | 1.79 | 1.18 |
| `xr_ffill` | 1532 | 195 | dask 299 | 1.53 | 1154 | 105 | 0.25 | 2.01 |
| `xr_interp` | 406 | 291 | dask 666 | 2.29 | 725 | 47.6 | 0.61 | 6.01 |
| `xr_polyfit` | 214 | 179 | dask 434 | 2.42 | 183 | 106 | 2.02 | 2.43 |
| `xr_corr` |  | 181 | dask 2101 | 11.61 | 107 | 138 | 18.00 | 18.60 |
| `xr_apply_ufunc` | 2200 | 3101 | distributed 1300 | 0.42 | 1311 | 1831 | 0.39 | 0.32 |

`xr_apply_ufunc` was slower on both machines, and `median_0` on A. Three alternating runs at 31a1d9a showed no loss in either: 1,977-2,488 ms became
2,054-2,245, and 500-574 became 466-499. The difference was not traced.

## What is left

[A second pass](copies-tiles-and-sorts.md) has newer figures.

- **Moves.** `sort_rows`, the FFTs, `transpose`, the takes and `mask` pass the array between processes, in up to three copies, and their peers are threads
  that share it. Reading a strided piece straight from another process would leave one copy. It was not tried.
- **Python for each tile.** `exp_f32` and `histogram` return to the interpreter for every tile.
- **`xr_apply_ufunc`** first moves the array, and then puts the script's settings in place for each block.
- **`einsum`** goes through each tile once for each set of weights, where BLAS keeps them all in registers.
