# Loops of small calls

**Problem.** Scripts written for NumPy loop over rows, columns and time steps. `benchmarks/analyses/loops.py` has eighteen such loops, and a turn
of one took 1 to 7 ms, where NumPy's mostly take a few microseconds. Profiles of the driver and of a worker showed four kinds of cause.

1. **Each new slice was planned afresh.** Its exchange was counted, pickled, and prepared again by every worker. If it was a slice of a view, or of
   an assignment that had yet to run, the whole batch was new to the passes too.
2. **A write through a view copied the view,** out and back, at each turn.
3. **Wide assignments piled up.** Where a sum came between them, each stage repeated all the earlier ones as views. Thirty turns printed 2,000 lines of schedule.
4. **A read wakes five sleepers in turn:** the agent, a worker, the agent, the driver's listener and the caller.

## The result

Medians of three, at dbb5e3f3 and 26ae32e9 by turns, with a mesh of 2x4 on eight cores of a quiet machine. Runs differ by about 15%, and a few by half.
The array is 1000x1000, and figures are microseconds for each of 150 turns. A second run has new data but the same slices, so it found its plans before too.

| | First: before | Now | Second: before | Now |
|---|--:|--:|--:|--:|
| `scale_rows` | 3,554 | 2,004 | 1,722 | 1,335 |
| The same, on 64x800,000 | 33,249 | 5,092 | 5,140 | 5,262 |
| `centre_columns` | 3,484 | 2,180 | 1,902 | 1,370 |
| `recurrence` | 2,787 | 1,501 | 1,197 | 1,064 |
| `running_total` | 928 | 758 | 474 | 390 |
| `moving_mean` | 1,966 | 1,683 | 577 | 498 |
| `row_maxima` | 6,637 | 1,676 | 3,209 | 1,691 |
| `read_elements` | 3,337 | 1,292 | 1,892 | 1,213 |
| `write_elements` | 1,324 | 501 | 349 | 311 |
| `write_and_read` | 5,704 | 1,656 | 5,191 | 1,626 |
| `through_views` | 4,921 | 1,242 | 3,470 | 1,175 |
| `through_ravel` | 1,969 | 585 | 429 | 388 |
| `rows_from_numpy` | 2,179 | 666 | 609 | 493 |
| `converge` | 2,353 | 1,677 | 2,151 | 1,591 |
| `rod` | 3,040 | 2,129 | 1,739 | **1,832** |
| `one_scalar` | 1,745 | 1,311 (once 2,207) | 1,878 | 1,188 |
| `xr_time_means` | 3,714 | 2,652 | 3,547 | 2,709 |
| `xr_stations` | 3,161 | 1,526 | 2,339 | 1,545 |
| `xr_tendencies` | 1,608 | **2,087** | 1,608 | 1,086 |

`benchmarks/micro/latency.py`, in the same sitting. **Most targets are missed.**

| Microseconds | Before | Now | Target |
|---|--:|--:|---|
| The driver's share of `a + a`, sending included | 49 | 35 | 40 |
| of `a + k`, for a new `k` | 67 | 39 | 40 |
| of `a.sum()` | 49 | 40 | 40 |
| of `np.mean(a, 0)`, which is three steps | 142 | 121 | 40. **Missed** |
| of `rows[7]`, which is three too | 128 | 114 | 40. **Missed** |
| of `rows[k]`, for a new `k` | 560 | 148 | 40. **Missed** |
| of `rows[k] = row` | 475 | 118 | 40. **Missed** |
| Reading each of 200 stored, replicated scalars | 1,110 | 20 (50 at first) | 400 |
| Adding to a scalar, and reading it | 1,210 | 770 (once 1,030) | 400. **Missed** |
| A sum, and its read | 1,760 | 1,390 | |
| `mesh.wait()`, when idle | 1,110 | 710 | |

The first 37 small rows of `benchmarks/analyses/everyday.py` became 1.22 times as fast, in geometric mean. That would take its 0.31 to about 0.38, and **the aim of 0.7 is missed.**
Those runs had no peers but NumPy and xarray, and were stopped after 30 s, among the rows of xarray. Three of those looked slower, on too few runs to tell:
`xr_groupby` took 26 ms for 22, `xr_anomaly` 41 for 34, and `xr_resample` 37 for 25.

## Each change

Figures marked *busy* are single runs on two cores of a crowded machine, where a repeat can differ by half. They show only large gains.

**One plan for all the windows in the same shards** (6336047d). Within one part of a dimension, a slice's place changes no layout and no traffic. So its exchange is a
copy of a template's, and workers get the template with an offset. With the next change, which these loops do not use, first runs on the quiet machine went
from 5,570 to 2,720 for `row_maxima`, from 4,970 to 2,700 for `write_and_read`, and from 1,670 to 680 for `rows_from_numpy`.
Second runs of `read_elements` and `rod` were then 20 to 40% slower, and we did not find why.

We weighed a new kind of step, with its position as an argument. But selections, origins, the admission of writes and the keys for resuming all read an exchange's maps,
and each would have had to learn of it. A copy is a true exchange, and a test shows that its digest is that of the one that the rule makes.

**A window of a view goes straight to its place** (e30d3507, and bc0b666d for reshapes). `through_views` went from 11,500 to 1,100 (busy). Through `ravel`, a turn on
4000x4000 had taken 19 ms (busy), and one on a larger array now takes about 1. A window that is no box of the original shape still takes the long way.

**Windows of up to four tiles are copied, if an array has room for 256** (6ed2caf1). On 400x100,000, first runs went from 33,700 to 2,500 for `scale_rows`,
from 9,100 to 2,400 for `recurrence`, and from 6,200 to 3,800 for `row_maxima`. The second run of `recurrence` went from 480 to 790, as it is no longer fused (all busy).
At first this also took the main job's boundary rows out of their stage, as the kept schedules showed. So a window near an edge is left alone.

**A wide assignment runs by itself after a reduction or a collective** (bba62a9e). That is the second row of the table.

**Idle workers and their agent poll for 2 ms,** if each worker has a core (c9777f19; the trial is 1f321d7e). On the quiet machine, adding to a scalar and reading it took 1,290,
then 940 with workers that poll, and 780 with their agent too. The price is that much processor time after each batch, which they yield to any other process.

**Stored replicated scalars are fetched 200 at a time** (dd270da5), and the driver keeps them. We did not wake one rank alone for a new scalar: an error in the data
is known only to the rank that met it, so every rank must answer once. Nor does the driver compute on scalars, as its instruction set may not be the workers'.

**Numbers are typed by an example** (03463b53). That is the gap between the first two rows of the second table: 18 before, and 4 now.
The cheaper cut of a batch (b0e33828) and the maps that are made on demand (a4095c39) were not timed alone.

## What is left

- A call costs the driver about 35 for each of its steps, and the profile of that is flat. Where thousands of results stay alive, Python's full collections take up to half.
- A worker spends tens of microseconds on an instruction, and a row of an array that is cut both ways takes a collective. Those set the pace of loops that read nothing.
- The caller could hear replies itself, and spare the listener's waking. That was not built, since Ctrl-C could then land in the middle of a message.
- Slices that change their length, and wide windows in loops of under 256 turns, are still planned at each turn.
