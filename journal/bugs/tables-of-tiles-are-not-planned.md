# No plan counts a worker's tables of tiles

Kind: crash. State: open.

Found by a model tester who wrote none of the library, at bb67c6d8. No fix has been tried yet.

## `a_long_filter_takes_over_ten_shards`

Plain use: a series of 192 MB is smoothed by `np.convolve` with 8,760 weights, a year of hours, under a limit of 256 MiB. The control has 101 weights.

Expected the workers to keep to the limit, which is said to count the blocks of a long window, or a `PlanError`. Got a `MeshError` within seconds, as a worker ran out of memory, in 3 runs of 3. With no cap, a worker held 1,272 MiB for a shard of 92 MiB. `sliding_window_view(x, 30_001) @ weights` fails too. With 1,001 weights a worker took 290 MiB.

Cause, from tracebacks: `Boxes` in worker/stages/boxes.py, and `sweeps.py` after it, make tables with an entry for every tile. The tiles cover the windows too, so there are millions, and no plan counts their tables.

The case is in `tests/worker/cases_unplanned_memory.py`.

## `a_streamed_statistic_takes_memory_in_proportion_to_the_archive`

At the limits: two workers stream the spread of each day's map from a Zarr array of 3 TB, under a limit of 256 MiB. The control has 30 GB.

Expected the workers to keep to the limit, or a `PlanError`. Got a `MeshError` within seconds, as a worker ran out of memory, in 3 runs of 3. With no cap, a worker held 816 MiB for `x.mean((1, 2))`, and 1.6 GiB for `argmax` of 3 TB in one dimension. At that size, the last four elements of `np.diff(sk.arange(n))` took over 2 GiB.

Cause, from a traceback of that `np.diff`, and otherwise from reading: the tables of the case above. They have an entry for every tile of the shard, even if few are read, and a shard that is streamed has millions of tiles.

The case is in `tests/worker/cases_unplanned_memory.py`.
