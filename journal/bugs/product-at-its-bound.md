# A product of two matrices added just two shards

Kind: promise. State: fixed.

Found by its own test, which failed now and then.

## How it showed

A product of 3,001 by 3,002 by 3,003 on a mesh of 2 x 2 added 1.99 to 2.03 shards, where it may add under 2.

## Cause

A panel that lies partly on its worker and partly in a halo is read by copying blocks, which no plan counts. The last two were kept while the next were made.
And the pool kept a spare from an earlier, larger panel beside them.

## Fix

The blocks are dropped first, which alone gives 1.88 shards. Spares also give way to them, which gives 1.73. No bit changes.

## Cost

A spare that has given way must be cleared again by the system if it is needed. That was not timed.

## Tests

`test_a_product_is_streamed_and_adds_under_two_shards` in `tests/plan/test_memory_bound.py`.
