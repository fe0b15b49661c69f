# A dry run calls an impossible job free

Kind: wrong. State: fixed.

Found by a trial of climate jobs at real size, which followed `docs/size-a-job.md`.

## How it showed

xclim's `percentile_doy` of 757 GB, on 16x32 workers of 7 GiB, had a peak of 115,744 bytes and moved and read nothing. Writing its result was refused, for want of 7 TiB a worker.

## Cause

A wait leaves pending whatever is too large to keep but can be streamed, with all the work that leads to it. Whatever reads it pays. Nothing reads it in a dry run.
`sk.explain` planned a pass only over bare arrays that were returned and came from files, so it had the same fault for a `DataArray`.

## Fix

`driver/unfinished.py` finds such results in the graph: live, never computed, used by nothing, and more than a file or a view. Both `stats()` and `sk.explain` plan one
pass over them, which raises if it cannot fit. `stats()` then sets `upper_bound`.

These were considered and not built:

- *Counting the pass on the program itself.* A write after `stats()` would be counted twice, so it is planned on a copy.
- *Counting every pending array.* A named intermediate of which only a corner is used would be refused, though the job runs.
- *Doing so in `wait()`.* A real wait does not raise there, and the job may yet select a little of the array.

## Tests

The last three in `tests/tools/test_dry_runs.py`.
