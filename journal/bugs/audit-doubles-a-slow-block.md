# The audit doubled a slow function's time, and a job under a time limit never ended

Kind: hang. State: fixed.

Found by [the promise check](../promise-checks.md), with seed 10108 on Slurm. No release has it.

## How it shows

A function takes 52 s over each worker's only block, on a recovering mesh whose Slurm jobs last a minute. After five jobs and 300 s, `persist()` had not returned.

## Cause

`audit="auto"` always computed one block again in the script, however long that took. So the job ran out of time, and each replay was audited too.

## The fix

Each sample says how long it took on its worker. `"auto"` leaves out one of over 20 s, unless that is within 1% of the function's time.
So by default, a function with a few very slow blocks is not audited. A number, or `"all"`, still audits it. So does [a mesh with `imports=`](slow-block-is-not-audited.md), once.

The same check found that a function of 8 s took 24 s: a second block was begun, since none of the budget had yet gone. One is now begun only if its own time fits.

Remembering a passed audit, so that a replay skips it, was weighed too. Alone, it would have ended this job after about 200 s, and left the doubling.

## What is left

A lead, by reading and not reproduced: `recovery/time_limit.py` counts only the workers' time when it judges that the next job would get no further.
A step that fits its job, but not with up to 20 s of audit, could be tried without end if jobs are as short as these.

## Tests

`test_a_slow_block_is_computed_again_only_if_that_is_asked_for` in `tests/api/test_audit.py`, and the episode `lost_worker_near_the_time_limit` of `tests/history`.
