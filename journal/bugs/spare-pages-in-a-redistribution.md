# A redistribution just after other work held two shards

Kind: promise. State: fixed.

Found by the outside check of 212931b.

## How it showed

Within a second of `x = x + y`, `x = x.redistribute(...)` took 2.02 shards.

## Cause

If the pool had a spare shard, an exchange or a blockwise kernel took that for its result and released no source. The driver counted on the release.

## Fix

A donated source is always released, and the spares go back first. The exception is gone from [the page on memory](../../docs/memory.md).

## Cost

The system must clear fresh pages for each such result, where a loop used to reuse them.

## Tests

`tests/plan/cases_bounds.py`: `a_redistribution_just_after_other_work_holds_two_shards`.
