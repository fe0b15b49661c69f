# A formula beside its own transpose passed the limit

Kind: promise. State: fixed.

Found by a model tester.

## How it showed

`isclose(a, a.mT)` grew a worker by over 600 MiB under a limit of 267.

## Cause

The formula was needed in two orders, so its one tile was the shard, and so were its reader's temporaries.

## Fix

Such a formula is stored, if some array of its stage has over a quarter of the limit. With more room than that, the temporaries are still not counted.

## Cost

None in memory, since its buffer was as large.

## Tests

`a_formula_beside_its_own_transpose_passes_the_limit_by_three_shards`.
