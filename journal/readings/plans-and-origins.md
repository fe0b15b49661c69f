# Testing the prices, grids and reductions ahead of moves

A model that had not written them tried these. It found no wrong answer, and no bits that depended on timing, persisting or the limit.

| Tried | Count | Found |
|---|---|---|
| Reductions, group-bys, `coarsen`, scans and quantiles of reshapes, flips, rolls and concatenations, with NaN and eight dtypes, and writes to views whose base had gone. Each ran four ways: plain, persisted, with waits, and with its operands held | 567 programs, on (3,), 2x2, 2x3 and 2x4 | Four dtypes, below |
| `table[codes]` under tight thresholds, which reached `fetching` 174 times | 359 | Nothing |
| Products of Zarr files on (12,), seven of eight on a grid: roomy, spilling and under a limit. Three again with a worker killed | 8 | Nothing |
| Real memory of gathers on 2x4 | 4 | Each was under its count |
| Shared panels, under limits from 8 to 500 MiB | 6 | Two refusals without spill. By a dry run it needs 32 MiB, and needed 35 |
| Random programs from seed 91,000,000 | 86 | Nothing |

xarray's `coarsen` of halves gives singles on NumPy's arrays and halves on ours. Its padded sum of booleans gives objects there and doubles here.
Both are as at 1df7273, and Dask gives halves too.

Two tests that failed after the merges showed real faults: [an ensemble that lay in strips](../cost-model.md), and
[a gradient that was refused with more room](../moving-less.md).

Not changed: a staged gather may send a worker what it has, so the total moved can be a third more than before, and a tight `movement_limit` sees that.
