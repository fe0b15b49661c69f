# A replay is refused under the limit that the job kept

Kind: promise. State: fixed.

Found by the outside check of 212931b.

## How it showed

Five lines ran within 14 MiB with `spill=False`, and their replay was refused as needing 16.

## Cause

A replay plans all live values as one batch, in another order than the job's.

## Fix

If that does not fit, it makes them one at a time. Failing that, it drops what it has and follows the job's own course: each
node remembers the batch that first stored it, and those batches are sent again in order, each with only the sources that it needs.

## Cost

None for a replay that fitted before.

## Tests

tests/driver/recovery/cases_hangs.py: `replay_is_refused_under_the_limit_that_the_job_kept`.
And there too: `replay_of_a_job_that_waited_between_steps_fits_its_limit`.
