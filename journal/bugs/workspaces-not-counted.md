# Some operations took memory that no plan counts

Kind: promise. State: fixed.

Found by the outside check of 212931b.

## How it showed

Under a limit of 64 MiB, `map_overlap` with a deep halo takes 330 and a rolling mean over two million samples 227. Weighted quantiles take twice their plan.

## Cause

A kernel that declares no workspace passes for one that needs none.

## Fix

A test now runs about 125 workloads, on long series, long windows and large tables, and sets each worker's `VmHWM` beside the plan's peak. Another
demands that they reach every rule. They caught the three known steps, every other rolling reduction, and `map_overlap` of a series, which also stored an index
as long as its shard. So too our own functions of whole lines for xarray: `ffill`, `interp`, and medians and ends of groups.

Rolling kernels declare a measured workspace, and take smaller blocks when it is large, which changes no bit. `map_overlap` declares its blocks, and keeps
their sizes, since a user's function might round otherwise on others. Weighted quantiles and those functions of lines declare what they take.

## Cost

What has no room for these workspaces is now refused. A rolling reduction whose window is a large part of a shard repeats more work: 2.2 s against 1.3 for a million
samples of 16 million, and 2.5 s against 0.8 for 40 by 40 by 40 in a cube of 256. A window of 365 days is as it was.
The workloads take about a minute of CI.

## Tests

`tests/plan/cases_bounds.py`: `the_blocks_of_map_overlap_are_not_counted`, `the_temporaries_of_a_long_window_are_not_counted`, `a_weighted_quantile_takes_twice_its_plan`.
`tests/plan/test_limit.py`: `test_no_step_takes_memory_that_it_has_not_declared`, `test_the_workloads_reach_every_rule`.
