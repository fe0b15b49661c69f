# A reshape, a sort or a roll can hold over two shards

Kind: promise. State: open.

## How it showed

A reshape that moves rows takes 2.02 shards, and a sort along an axis that is split in two takes 2.5. `x = x + x.T` takes 2.05 on four workers and 2.5 on two, for a reason of its own: `x` is needed both in place and as a source.

## Cause

A move that receives up to half a shard is read as a view and a halo. If its stage cannot write over the source, the source, the halo and the result are held at once.

## Fix

None has been tried yet, as lost data and wrong answers came first. When such a result is stored and its source dies there, the scheduler should use the plain exchange, which releases as it sends.

## Cost

None yet.

## Tests

Expected to fail, in `tests/plan/cases_bounds.py`: `a_reshape_that_moves_rows_passes_two_shards`, `adding_a_transpose_passes_two_shards`; and `tests/driver/cases_core.py`: `sorting_along_an_axis_that_is_split_in_two_takes_two_and_a_half_shards`.
