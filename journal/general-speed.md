# Whole analyses, before and after the new scheduler

> [Later figures](first-calls-and-single-lines.md) supersede those in memory, and those of transfers.

**Problem.** The twelve programs of `benchmarks/analyses/programs.py` are too short to show whether gains are general. So we wrote six
whole analyses, and timed them and the analyses of files beside b86cd0c. **In memory most are faster. From files several are
much slower.** No answer was wrong.

All figures are seconds on a quiet machine of 32 virtual cores (EPYC, AVX2), and medians of three unless marked. Old and new
took turns, with the same scripts. **Dask's figures are single runs.** Nothing was measured with AVX-512, and nothing was profiled.

## In memory

`OPENBLAS_NUM_THREADS=1 python benchmarks/analyses/whole_analyses.py`, on 4x8, at 06aa979. Each cell is a first run and a warm one.
Dask has 32 threads and chunks of about 16 MiB, which were not tuned.

| | Dask | b86cd0c | Fused | `fuse=False` | Dask over fused, warm |
|---|---|---|---|---|---|
| `heat_stress` | 1.19, 0.98 | 0.33, 0.12 | 0.17, 0.08 | 0.36, 0.28 | 12 |
| `greenness` | 1.38, 1.40 | 0.63, 0.13 | 0.38, 0.11 | 0.92, 0.72 | 13 |
| `ocean_eddies` | 0.95, 1.04 | 0.53, 0.29 | 0.38, 0.26 | 0.58, 0.55 | 4.0 |
| `plankton` | 19.05, 19.55 | 4.03, 0.63 | **11.67, 6.06** | 14.09, 14.10 | 3.2 |
| `plankton`, at 05c1d80 | | | 2.30, **0.92** | | 21 |
| `coherence` | 1.84, 1.80 | 1.53, 1.08 | 1.33, 1.04 | 1.68, 1.61 | 1.7 |
| `time_and_space` (new: one run) | 14.72, 14.32 | 6.66, 6.21 | 6.80, 6.28 | 6.97, 6.52 | 2.3 |

- The aim was 3 times Dask's speed, and none under 1.5. The two analyses with FFTs miss the 3, and gained little or nothing.
- **`plankton` found a regression of ten times** in chains of halos over several fields. After the cure a warm run (0.86 to 1.04)
  is still 1.5 times b86cd0c's, and moves 0.13 inputs against 0.09. That row is from another sitting, and was checked only against NumPy.
- `time_and_space` moves **1.19 inputs for each of its four changes**, within the aim of 1.25. So did b86cd0c.
  Its other two new runs were cut off by our limit of 100 s for the whole script.
- No median is slower fused than unfused. One first run was: `ocean_eddies` took 0.87 against 0.78, in the round with an empty cache of compiled code.

## Sixteen analyses from Pangeo's users

Their script is not in this repository. The archives are 1 GiB, the mesh is 2x4 with a fifth of that as its limit, and Dask has eight
processes. Four analyses ran at a time, each on eight cores of its own. The new code is c109e93. An analysis passes if it
keeps within its memory, its reads and its spill. Reads and spill are in archives.

| | Dask | b86cd0c | Now | Now fails because |
|---|---|---|---|---|
| `quadratic_means` | 3.4 | 3.7 | 2.0 | reads 0.75, needs 0.5 |
| `eulerian_mean` | 5.5 | 5.5 | 2.0 | |
| `vorticity` | 4.1 | 2.9 | 1.4 | |
| `isentropic_wind` | 3.7 | 1.8 | 1.7 | |
| `summary` | 7.1 | 3.4 | 1.9 | spills 0.12 |
| `regrid` | 1.7 | 2.6 | 2.2 | grows by 149 MiB, allowed 90 |
| `monthly_from_netcdf` | 11.2 | 5.5 | **6.4** | spills 0.21 |
| `netcdf_to_series` | 11.3 | 6.9 | 6.8 | |
| `stations` | 1.0 | 1.8 | 1.0 | |
| `regional_means` | 3.3 | 2.2 | **15.9** | |
| `county_means` | 2.3 | 4.4 | 2.1 | |
| `standardised_anomaly` | 25.6 | 3.8 | **10.9** | reads 3.0, needs 2; spills 0.22 |
| `detrend` | 4.8 | 6.9 | 3.5 | |
| `teleconnection` | 5.6 | 2.4 | 2.1 | reads 2.2, needs 1.2 |
| `smooth_climatology` | 7.2 | 4.8 | **20.5** | spills 2.9 |
| `monthly_percentile` | 4.4 | 6.6 | 4.1 | |

**Nine pass, where none did; the aim was all.** Four are slower than Dask, where seven were: `regional_means`, `smooth_climatology`,
`regrid` and, barely, `stations`. The four in bold are slower than at b86cd0c.

## Twenty years of daily maps

`python benchmarks/archive.py --gib 2 --cores 16 --pin --settings 3`, at c109e93. Dask is the best of three settings, with flox,
bottleneck and zarrs. `dask-array` was not tried.

| | Dask | b86cd0c (one run) | Now | Dask over now | Aim |
|---|---|---|---|---|---|
| climatology | 5.58 | 1.74 | 1.99 (1.88 to 2.50) | 2.8 | 4 |
| anomaly | 8.04 | 3.11 | 4.48 (4.45 to 4.70) | 1.8 | 3 |
| quantile | 2.10 | 1.49 | 1.83 (1.80 to 2.06) | 1.15 | 2 |
| resample | 1.53 | 1.01 | **5.58** (4.83 to 5.65) | **0.27** | 2 |
| rechunk | not reached in the time allowed | 2.18 | 2.64 and 2.83 | | 1.6 |
| rolling | not reached in the time allowed | 2.33 | 2.62 and 2.76 | | 1.3 |

**All six are slower than at b86cd0c, and the four that were compared miss their aims.** Each read its input once and spilled nothing.
The answers of the last two were not checked in these runs.

### After a fix to the tiles

The group-bys and weighted means above were slow because a reduction's tile was sized by its terms *times its groups*, so a resample took tiles
of a few thousand elements, each with a call from Python. With that fixed, on a busy machine, a resample of 1 GiB went from 7.7 s to 1.4,
and `regional_means` from 19 to 5.0, where b86cd0c took 2.8 and 4.3. On a quiet machine, alternating with b86cd0c three times (`--settings 0`,
so with no check against Dask; it was slower for both commits than the machine above):

| | b86cd0c | Now |
|---|---|---|
| resample | 2.45, 2.38, 2.53 | 2.27, 2.48, 2.42 |
| anomaly | 5.23, 5.32, 5.42 | 5.19, 5.57, 5.37 |
| climatology | 2.76, 2.89, 2.86 | 2.69, 2.83, 2.72 |

So those three are level with b86cd0c, and no better. The other rows were not measured again.

## Transfers

`python benchmarks/micro/transfers.py`, at 06aa979, as shares of a plain copy's 7,600 MB/s. The aim was a half.

| | b86cd0c | Now |
|---|---|---|
| `asarray` | 0.37 (0.35 to 0.41) | 0.52 (0.51 to 0.53) |
| `to_numpy` | 0.27 (0.25 to 0.27) | 0.36 (0.34 to 0.36), a miss |
