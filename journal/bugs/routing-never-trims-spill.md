# A mask of a spilled array kept to the limit only if the pager ran

Kind: promise. State: fixed.

Found by the outside check of 212931b.

## How it showed

With that thread stopped, `x[mask]` took 535 MiB under a limit of 32.

## Cause

The rounds of a routed exchange never dropped the spilled pages that they had touched, and one round of scattered points can touch them all. Running every
workload with no pager showed the same of assignments, `add.at`, `bincount`, histograms, searches, `interp`, medians, and storing a generated array, a file or a saved array.

## Fix

Each round or tile drops them first. Scattered points go through a spilled array 8 MiB at a time, in a stable order, so the last write still wins and sums keep
their order (`Spill.scattered` and `Spill.searching`).

## Cost

One small read of `/proc` for each tile, when something is spilled. Scattered work on spill became quicker, as it no longer fights the pager: a gather of
16 million points under 16 MiB took 3.1 s against 10.2.

## Tests

`tests/plan/cases_bounds.py`: `a_mask_of_spill_keeps_to_the_limit_only_by_the_pager`, `scattered_points_of_spill_keep_to_the_limit_only_by_the_pager`.
`tests/plan/test_limit.py`: `test_work_on_sixteen_times_the_limit_needs_no_pager`, `test_reading_into_spill_needs_no_pager`, `test_scattered_rows_of_spill_are_taken_and_written_in_order`.
