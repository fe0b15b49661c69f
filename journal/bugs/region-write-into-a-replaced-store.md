# A write to a region goes on into a store that has replaced its own

Kind: wrong. State: fixed.

Found by one of those who [checked the promises](../promise-checks.md).

## How it showed

In [a check of the promises](../promise-checks.md) at 212931b (seed 4406), a script was suspended in `to_zarr(region=...)`. Another replaced the store
with `mode="w"`. The first woke, and both returned. The region had some rows of each script, so neither write was all there.

## Cause

From reading: a write to a region takes no claim and commits nothing, so it never learns that its store has been replaced. Its
chunks go by name into whichever store is at the path.

## Fix

A region's chunks wait in a draft within the array, which goes with the old store, and are published under the same claim as a
replacement. So the first script now raises.

## Cost

That of [the protocol](zarr-writes-spoil-each-other.md).

## Tests

`tests/history/cases_interrupted_writes.py`: `write_to_a_region_does_not_go_on_into_a_store_that_has_replaced_its_own`.
