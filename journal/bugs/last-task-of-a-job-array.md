# The last task of a job array could not open a mesh

Kind: crash. State: fixed.

Found by the outside check of 212931b.

## How it showed

It failed with another task's fate: "ended before it started", or "was cancelled".

## Cause

Its number is also the array's, so `squeue` and `scontrol` list every task, and we took the first.

## Fix

Both answers are searched for the job's own number.

## Cost

None.

## Tests

`tests/cluster/cases_clusters.py`: `last_task_of_a_job_array_can_open_a_mesh`.
