# One day of each year brings the whole archive into memory

Kind: crash. State: open.

Found by a model tester who wrote none of the library, at bb67c6d8. No fix has been tried yet.

## `one_day_of_each_year_brings_the_whole_archive_into_memory`

Plain use: ten years of daily maps, 7.6 GB in Zarr, are reshaped to years and days, and one row of one day of each year is read. That is 58 kB. The control reads the same elements as `x[5::365, 100]`.

Expected those values, within a limit of 256 MiB. Got a `MeshError`, as a worker ran out of memory, in 3 runs of 3. With no cap, each worker held 2.9 GiB, and 6 GB were decoded. On a larger archive the mesh also failed for xarray's `coarsen(...).construct(...)` followed by `stack` and `isel`. For `sk.arange(4 * 10**9).reshape(1000, 2000, 2000)[:, 5, 5]`, a worker asks for 14.9 GiB.

Cause, from tracebacks and reading: the driver and the workers disagree on what a tile needs beneath a reshape. `regrouped` in driver/passes/intervals.py counts only the selected days, so the plan has one small tile. `Boxes._regrouped` in worker/stages/boxes.py takes every day from the first to the last, and the worker then decodes and holds all their chunks.

The case is in `tests/worker/cases_unplanned_memory.py`.
