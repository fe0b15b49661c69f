# `unique` and `isin` were refused where they should have spilled

Kind: promise. State: fixed.

Found by the outside check of 212931b.

## How it showed

Any shard larger than about the limit was refused, even with five distinct values.

## Cause

A result that the batch does not read was counted, but could never be chosen for spill. `unique` and a tall `qr` whose `q` is dropped both have one.
And a sort's buffers, of a third of a shard, were counted as memory even when they were on disk, so a shard of four times the limit was refused.

## Fix

A step that does not fit, and has an unread result, has all its results spilled. When the result of a long `sort`, `argsort` or `unique` is on disk, so are its
large buffers, and it takes as many more rounds as keep the others within half the limit. Rounds change no element.

## Cost

None that we could measure: a sort of four times the limit took 1.0 s against 1.1.

## Tests

`tests/plan/cases_bounds.py`: `unique_and_isin_are_refused_where_they_should_spill`, `a_qr_is_refused_for_the_factor_that_was_dropped`.
`tests/plan/test_limit.py`: `test_work_on_sixteen_times_the_limit_needs_no_pager`, `test_spill_changes_no_bit_of_the_distinct_values`.
