# A reading of the audit

A model that wrote none of [the audit](../audit-of-functions.md) or [the checksums](../checksums-of-functions.md) read them, and tried them with programs. The machine's load
reached 100, so the times are rough, and what the changes cost was not measured.

## Found and fixed

| Fault | Cause | Now |
|---|---|---|
| An SVD of anomalies, a residual and a seeded KMeans were refused, for integers or widened `float32`. 1df7273 ran them | The script has more threads in BLAS and OpenMP, and such data was never nudged | The audit has one thread, by threadpoolctl. That changes other threads' rounding meanwhile |
| A threefold error passed if one element lay on the edge of a bin or a mask, or most were fill values | The largest move, or any moved integer, excused a whole tile | An element is allowed its own move, and the median of those that differ, over 8 or more random nudges |
| It passed if the function's last bits varied, or another of its results was random | Any unequal repeat excused everything | Only a result that varies beyond the tolerance is excused |
| `audit="all"` passed a random function | | An explicit audit refuses what it cannot compare |
| The fifth function that one line applied was not audited | Turns were counted by the line | And by the function's name |
| Other threads met the folder, variables and options of an earlier call | The workers' copy put them in place | Beside other threads it sets only filters of warnings. If it would need more, the audit is inconclusive |
| Two reads of other elements came from two versions of a function's file. 1df7273 refused that | Only one block was audited again: under 4 MiB, and perhaps all land | The driver notes the versions of the files that the audit opens through Python. The block may have 64 MiB, and one of only gaps gives way |

Thirteen of the new tests were seen to fail on the earlier code, and so was the scenario of the changed file.

## Tried and dropped

- **The copy in a fork.** `os.fork()` never returned while another thread was in a matrix product.
- **One thread only after a difference.** The first call, with four threads on busy cores, took 5 to 7 s for two `eigh`s of 500 by 500. With one thread throughout they take under 1 s.
- **Only each element's own move, from nudges of two last places.** A sum absorbs those, so a chaotic map and a residual raised false alarms.
- **No copy beside threads if the user has any module.** Nearly every script has one, and Zarr has a thread, so writes went unaudited.

## Found sound

- After a failed audit, every element was old: Zarr's regions, appends and `r+`, on disk and on an imitation of S3; Icechunk; `store` and `dask.array.store` into Zarr, HDF5 and NumPy;
  and `sk.save`. Workers write only to drafts, and the driver only what it has read. By reading, a checkpoint is a read or a save too.
- `audit="all"` found the first and the last of 1.5 million elements, through gufuncs, lines, stencils and blocks.
- No false alarm came from `curve_fit`, `minimize`, `eigh`, PCA, forests, ties in `argmax`, gsw, two of xclim's indicators, or nine of xarray's own methods.
- The tests of Ctrl-C and of a lost worker during an audit pass.

## What is left

- What `"auto"` leaves out is wrong only with [a change to a listed package's insides](../bugs/insides-of-a-listed-package.md). One that is undone before the read now has a case, which 1df7273 fails too.
- [A file that is opened in C](../bugs/functions-file-between-reads.md), or only by blocks that are not audited.
- The audit still runs after the work. Beside it, it would run the user's code while the script changes what that uses.
- Not tried: another processor, a cluster, and a single call into C that outlasts 30 s in the script. The grid in the passes was tested, and not read.

## The replaced tests

All are approved. `counted`, in `tests/chaos/test_cancelling.py`, is as strict as before: its one user asserts exactly one run, workers are never the script's process, and the audit's run
gives no array its values. Every scenario of `test_files_read.py` is in `test_checksums.py`. The other four changed tests were judged by their author's description.
