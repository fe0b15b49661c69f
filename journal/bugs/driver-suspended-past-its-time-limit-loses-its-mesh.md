# Driver suspended past its time limit loses its mesh

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

K57. P21 and P34. An ordinary fault: Ctrl-Z, for longer than the Slurm job has left.

Expected: the next operation submits another job, as it does after a lease has run out. Got:
`MeshError`, though the array could be computed again.

Cause: `TimeLimit.look` in driver/recovery/time_limit.py runs in the driver, and `was_evicted`
in cluster/remote/launcher.py counts only a lease, and not a time limit.

## The fix

A job that ran out of time while the driver was not running counts as an eviction, as a lease does, so the next operation submits another.
The first attempt failed because it read the allocation's state as the driver woke, before the holder had asked Slurm how the job ended. It now has the holder ask first.
The second took a driver that was awake for one that had slept, since it noted the time only at a start and at a failure. So a job that ran out of time was replaced unasked, even if the next could get no further. CI showed that in `slurm_ends_the_job`. The time is now noted at every tick.

## Tests

`tests/cluster/cases_sites.py`: `driver_suspended_past_its_time_limit_loses_its_mesh`.
`tests/cluster/test_evictions.py`.
