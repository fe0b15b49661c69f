# A replay is refused under the limit that the job kept

Kind: promise. State: partly fixed.

## How it showed

Five lines ran within 14 MiB with `spill=False`, and their replay was refused as needing 16.

## Cause

A replay plans all live values as one batch, in another order than the job's.

## Fix

If that does not fit, it makes them one at a time, in the order in which the job stored them. That is still
not the job's own schedule, and some replays still do not fit. Of about 50 random programs of up to nine
steps, each under about the least limit that it would run in with `spill=False`, two could not be recovered.

## Cost

None for a replay that fitted before.

## Tests

tests/driver/recovery/cases_hangs.py: `replay_is_refused_under_the_limit_that_the_job_kept`.
Expected to fail there: `replay_of_arrays_that_share_a_dropped_one_is_refused`.
