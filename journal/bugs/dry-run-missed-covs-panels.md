# A dry run did not count the panels of `cov`

Kind: promise. State: fixed.

Found by the random programs, with seed 137000387.

## How it showed

For 3,000 variables, a worker held 15 MB more than the dry run's peak. For three it was 200 kB.

## Cause

The kernel centres a few terms at a time, in buffers that it had not declared. Their size depends on how the result is split, which a rule does not know.

## Fix

A kernel can work its scratch out from its results' shards.

## Cost

Two buffers are counted, even where one serves both operands: up to 1 MiB, or 10 kB for each variable of a shard.

## Tests

`tests/programs/wrong/137000387.txt`.
