# `unique` and `isin` were refused where they should have spilled

Kind: promise. State: partly fixed.

## How it showed

Any shard larger than about the limit was refused, even with five distinct values.

## Cause

Only the counts were read in the step's batch. Its other result was counted, but a result that the batch does not keep can never be chosen for spill. With room, the sort ran twice.

## Fix

Both results are kept from the start. The scheduler still cannot spill a result that nobody reads, which another step with two results can meet. A tall `qr` whose `q` is dropped does.

The sort's own buffers, of a third of a shard, cannot spill either, as docs/memory.md says of all buffers. So `unique` is still refused for a shard of over about four times the limit.

## Cost

None.

## Tests

`tests/plan/cases_bounds.py`: `unique_and_isin_are_refused_where_they_should_spill`.
Expected to fail there: `a_qr_is_refused_for_the_factor_that_was_dropped`.
