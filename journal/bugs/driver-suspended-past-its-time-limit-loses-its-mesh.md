# Driver suspended past its time limit loses its mesh

Kind: promise. State: open.

Found by a model tester who wrote none of the library.

## How it shows, and why

K57. P21 and P34. An ordinary fault: Ctrl-Z, for longer than the Slurm job has left.

Expected: the next operation submits another job, as it does after a lease has run out. Got:
`MeshError`, though the array could be computed again.

Cause: `TimeLimit.look` in driver/recovery/time_limit.py runs in the driver, and `was_evicted`
in cluster/remote/launcher.py counts only a lease, and not a time limit.

## What has been tried

No fix is in the library.

## Tests

`tests/cluster/cases_sites.py`: `driver_suspended_past_its_time_limit_loses_its_mesh`.
