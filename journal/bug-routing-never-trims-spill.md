# A mask of a spilled array kept to the limit only if the pager ran

Kind: promise. State: partly fixed.

## How it showed

With that thread stopped, `x[mask]` took 535 MiB under a limit of 32.

## Cause

The rounds of a routed exchange never dropped the spilled pages that they had touched.

## Fix

Each round drops them first. Within one round, or one local `take`, only the pager does.

## Cost

One small read of `/proc` a round, when something is spilled.

## Tests

`tests/plan/cases_bounds.py`: `a_mask_of_spill_keeps_to_the_limit_only_by_the_pager`.
Expected to fail there: `scattered_points_of_spill_keep_to_the_limit_only_by_the_pager`. It too stops the pager.
