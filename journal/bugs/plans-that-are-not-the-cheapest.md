# Four plans are not the cheapest

Kind: promise. State: open.

Found by a model, with `benchmarks/analyses/cheapest.py`.

## How it showed

Of 97 plans at real size, eleven lagged products send 11.1 times their bound. `sort(axis=None)` of floats and `a.astype("f8") + b` send twice theirs, and a square product with room for 29 shards 1.9 times.

## Cause

See [what was not reached](../moving-less.md#not-reached), and [the sort](../planning-on-long-meshes.md).

## Fix

The lags now [move their array once](../lags.md), but for the forms that are listed there. The other three have no fix. For the sum, a layout would have to depend on other calls, and so would the bits.

## Cost

None.

## Tests

`tests/driver/passes/test_lags.py`, and in `tests/plan/cases_bounds.py`: `lagged_products_send_several_times_what_one_move_would`. `singles_are_widened_before_they_move` is the expected failure for the sum, and the benchmark shows the other two.
