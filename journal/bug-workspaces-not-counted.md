# Three operations take memory that no plan counts

Kind: promise. State: open.

## How it showed

Under a limit of 64 MiB, `map_overlap` with a deep halo takes 330 and a rolling mean over two million samples 227. Weighted quantiles take twice their plan.

## Cause

A kernel that declares no workspace passes for one that needs none.

## Fix

None has been tried yet, as lost data and wrong answers came first. Each needs a measured workspace, and the rule checker should measure real memory so that the next is caught.

## Cost

None yet.

## Tests

Expected to fail, in `tests/plan/cases_bounds.py`: `the_blocks_of_map_overlap_are_not_counted`, `the_temporaries_of_a_long_window_are_not_counted`, `a_weighted_quantile_takes_twice_its_plan`.
