# What the fixes cost

212931b and 8329548 took turns on one idle 32-core AMD EPYC VM, three times each after one run to warm up. These are seconds, as
medians with their ranges. Each bug's entry has the costs of its own fix.

    python benchmarks/main_job.py --size medium --seed 4611 --no-check
    python benchmarks/archive.py --gib 2 --cores 16 --settings 0

| | 212931b | 8329548 | Ratio |
|---|---|---|---|
| The main job's run | 3.27 (3.08 to 3.30) | 3.18 (3.04 to 3.24) | within the range |
| The same, from start to save | 5.69 (5.68 to 5.77) | 5.63 (5.35 to 5.66) | 0.99 |
| Climatology | 1.50 (1.43 to 1.51) | 1.50 (1.49 to 1.52) | within the range |
| Quantile | 1.74 (1.67 to 1.76) | 1.64 (1.62 to 1.75) | 0.94 |
| Rechunk | 2.02 (2.01 to 2.06) | 2.47 (2.41 to 2.52) | 1.2 |
| Anomaly | 3.09 (3.08 to 3.13) | 4.39 (4.17 to 4.47) | 1.4 |
| Resample | 0.96 (0.93 to 1.00) | 1.39 (1.33 to 1.45) | 1.4 |
| Rolling | 2.14 (2.03 to 2.22) | 3.32 (3.14 to 3.33) | 1.6 |

The analyses that write a large Zarr store are those that slowed, presumably because each chunk is now synced before it is published.
That was not profiled. An idle worker holds 2.7 MB more. Neither benchmark checked its results in these runs.

## At a1c15cc

The main job again, in the same way, with seed 5611.

| | 212931b | a1c15cc | Ratio |
|---|---|---|---|
| The main job's run | 3.38 (3.14 to 3.58) | 3.18 (3.18 to 3.43) | within the range |
| Starting its mesh | 0.75 (0.67 to 0.79) | 1.06 (0.90 to 1.26) | 1.4 |
| From start to save | 5.82 (5.26 to 5.89) | 5.99 (5.53 to 6.03) | 1.03 |

An idle worker holds 4.2 MB more than at 212931b.

## At abbf356

The same again, with seed 6611.

| | 212931b | abbf356 | Ratio |
|---|---|---|---|
| The main job's run | 3.34 (3.20 to 3.41) | 3.35 (3.34 to 3.63) | within the range |
| Starting its mesh | 0.79 (0.79 to 0.82) | 0.96 (0.93 to 1.10) | 1.2 |
| From start to save | 5.72 (5.50 to 5.73) | 6.04 (5.79 to 6.12) | 1.06 |

An idle worker holds 5.1 MB more than at 212931b. At "small" on 2x2 workers, the checksum is still 212931b's.

## At c171702

The archive benchmark again, three times each in turn, with no run to warm up. The host was less quiet than before.

| | 212931b | c171702 | Ratio |
|---|---|---|---|
| Climatology | 1.77 (1.59 to 2.44) | 1.79 (1.68 to 2.07) | within the range |
| Quantile | 1.92 (1.80 to 2.57) | 1.85 (1.82 to 2.06) | within the range |
| Rechunk | 2.49 (2.19 to 2.83) | 3.05 (2.57 to 3.12) | 1.2 |
| Anomaly | 3.94 (3.33 to 4.03) | 5.10 (4.89 to 6.86) | 1.3 |
| Resample | 1.13 (1.05 to 1.39) | 1.65 (1.61 to 1.91) | 1.5 |
| Rolling | 2.25 (2.13 to 2.32) | 3.74 (3.71 to 3.82) | 1.7 |

## At 709cee1

The main job again, after one run to warm up, with seed 7711.

| | 212931b | 709cee1 | Ratio |
|---|---|---|---|
| The main job's run | 3.32 (3.16 to 3.44) | 3.31 (3.16 to 3.33) | within the range |
| Starting its mesh | 0.81 (0.75 to 0.87) | 0.99 (0.95 to 1.02) | 1.2 |
| From start to save | 5.64 (5.50 to 5.78) | 5.79 (5.59 to 5.81) | 1.03 |

An idle worker holds 6.9 MB more than at 212931b.

## At 0339b75

The archive benchmark again, three times each in turn, with no run to warm up.

| | 212931b | 0339b75 | Ratio |
|---|---|---|---|
| Climatology | 1.56 (1.54 to 2.32) | 1.74 (1.71 to 1.89) | within the range |
| Quantile | 1.79 (1.73 to 1.86) | 1.90 (1.73 to 2.12) | 1.06 |
| Rechunk | 2.29 (2.18 to 2.47) | 2.64 (2.63 to 2.81) | 1.2 |
| Anomaly | 3.50 (3.46 to 4.28) | 4.73 (4.59 to 4.77) | 1.4 |
| Resample | 1.18 (0.98 to 1.21) | 1.56 (1.51 to 1.62) | 1.3 |
| Rolling | 2.31 (2.26 to 2.40) | 3.58 (3.55 to 3.86) | 1.5 |

## Drafts and syncing

Measured before workers encoded chunks themselves. These are seconds for
xarray's `to_zarr`, with two workers and a local disk on a busy machine, with and without drafts and syncing:

| | A new store | `mode="r+"` | `mode="w"` |
|---|---|---|---|
| 400 MB in 50 chunks | 1.2, against 0.4 | 0.8, against 0.3 | 0.6, against 0.5 |
| 4,000 tiny chunks | 13, against 9 | 13, against 7 | 12, against 12 |

## The fixes from 444eece to 25683930

The two commits ran in turn on an idle machine of 32 cores, three times each. These are seconds: the median, and the range.
The main job is `benchmarks/main_job.py --size medium --mesh 4x8 --machines 4`, and had the same checksum in every run. The rest are from `benchmarks/costs_of_safety.py`.

| | 444eece | 25683930 | What is new |
|---|---|---|---|
| The main job | 8.39 (8.27 to 9.98) | 9.06 (8.70 to 9.32) | |
| Its start | 1.89 (1.78 to 1.96) | 2.27 (2.19 to 2.66) | Probably each local machine's sample of its arithmetic |
| Five small meshes | 4.64 (4.60 to 5.98) | 4.69 (4.67 to 5.16) | The same |
| 200 new names in a folder | 13.99 (13.73 to 14.28) | 14.44 (13.92 to 16.36) | The roster counts the names |
| `persist()` of a function's 256 MiB | 1.28 (1.13 to 1.29) | 1.49 (1.36 to 1.53) | It keeps a copy |
| `qr` of 600 columns | 1.74 (1.56 to 1.92) | 1.45 (1.39 to 1.46) | It takes less memory |

Only the start, `persist()` and `qr` differ by more than the scatter. The warm-up of 444eece passed its limit of 90 s among the 200 saves, for no known reason.
Not timed: `resume=` runs users' functions again, and all workers restart where a successor would repeat a function whose result is no longer needed.

## From 444eece to 2a34b0e8

The same main job, unchecked, four times each in turn, took 8.50 s (8.44 to 8.83) at 444eece and 8.41 s (8.06 to 9.55) at 2a34b0e8. An idle worker holds 1.3 MB more.
The costs that the entries since 25683930 name were not timed one by one.

## At 18af1df

The main job with `--size medium --mesh 4x8 --machines 4 --no-check`, in turn with 444eece, three times each.
From start to save it took 7.99 s (7.70 to 8.13), against 7.72 s (7.51 to 7.98). Starting the mesh took 1.78 s, against 1.62 s.

## At 0862d062, after the last fix

The same, three times each: 9.02 s (8.45 to 9.13), against 8.74 s (8.66 to 9.00) at 444eece. That is within the scatter.
The bytes moved and the peak of arrays are the same, and an idle worker holds 1.5 MB more.
