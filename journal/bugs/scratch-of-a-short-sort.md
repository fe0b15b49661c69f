# `unique` of a small array held more than its dry run said

Kind: promise. State: fixed.

Found by the outside check of 212931b.

## How it showed

For 800 kB it held 2.4 MB, where 1.87 were planned. Seed 24200689 of the random programs failed for it.

## Cause

The scratch was a third of a shard, since the sorted run is given back round by round. A shard of under 1 MiB has only one round.

## Fix

The scratch of `unique`, and of a sort by buckets, follows from the number of rounds.

## Cost

Plans count up to 1 MiB more.

## Tests

`tests/plan/cases_bounds.py`: `unique_of_a_small_array_holds_more_than_its_dry_run`.
