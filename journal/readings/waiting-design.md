# A second reading of the driver's waiting, its recovery, and the fixes to values

Read: `driver/foreign.py`, `net/{catching,signals,sockets,transport}.py`, `driver/recovery/{time_limit,replay,policy}.py`, `cluster/cuts.py`,
`api/catching.py`, and the changes to trends, spreads, `polyfit` and writers without Dask.

## What broke

| What | Now |
|---|---|
| Damage to spill became a value in a stencil in place, in a stage that also had a sum, and under narrow tiles | [Fixed](../bugs/spill-damaged-meanwhile.md) |
| A user's own context manager, or an outer `except Exception`, did not see an error in the data | [Partly fixed](../bugs/errors-that-never-came.md) |
| A function on trial on another thread hung if it waited for its mesh | [Fixed](../bugs/driver-did-not-watch-while-busy.md) |
| A slow opening for a dry run, or for a mesh that it named, got the error of another mesh | Fixed there too |
| A rank that was later than a short `timeout` did not fail its `local_map`, and a doubted link excused any lasting failure | [Fixed](../bugs/cut-during-local-map.md) |
| A peer that had once refused a call was taken to be cut off while it was only busy | [Fixed](../bugs/wrong-machine-left-out.md) |
| A function's line "Terminated" was dropped | [Fixed](../bugs/shell-says-terminated.md) |

## What held

These had a stand-in for Slurm's time limit.

- 79 random chains on a file gave the bits of a plain run when they were sent in short batches: after Ctrl-C, after a kill, and after a kill
  whose replay was made to use the job's own batches.
- 45 dry runs that fitted a tight limit also fitted it in short batches. Of 24 real runs, some with a random function, none gave other bits or was newly refused.
  Those that spilled wrote up to 3.9 times as much.
- Trends with gaps over 11 kinds of time axis, spreads of large maps, and `polyfit` with seven sets of options agreed with NumPy.

`_without_objects`, `as_written` and `without_dask.py` were read and not attacked. Nor was a cut in MPI's fabric tried.

## Tests that those fixes changed

- `test_with_no_store_the_lineage_is_bounded_and_then_refuses` now takes away the driver's disk too, since a copy there would save the array. It is as strict.
- The cases of clusters, hangs, signals, values and adapters lost only their marks and parts of their docstrings.
- The new tests of catching, of a short record and of a tiny spread of maps fail without their fixes.
