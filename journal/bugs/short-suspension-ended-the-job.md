# A short suspension of a Slurm job ends the mesh

Kind: crash. State: fixed.

Found by the outside check of 212931b.

## How it showed

A job was suspended for 8 s at a time. In the fourth pause the mesh failed, and cancelled its job.

## Cause

The look at the job every 30 s took the state SUSPENDED for an end.

## Fix

That look passes over it. The state only explains a failure that the deadline has found.

## Cost

None.

## Tests

tests/cluster/cases_clusters.py: `short_suspension_of_the_job_is_not_a_failure`.
