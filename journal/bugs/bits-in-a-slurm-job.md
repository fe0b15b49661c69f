# A script gives other bits inside a Slurm job than on the login node

Kind: wrong. State: fixed.

Found by the outside check of 212931b.

## How it showed

On a mixed partition, `exp` gave other bits under `srun` than when the script submitted its own job.

## Cause

The partition was looked at only for a job of our own, and no answer from `sinfo` was taken to mean that it
was uniform.

## Fix

The partition and constraint of whichever job is used decide. If `sinfo` has not answered it is asked again
with no time limit, and a partition that is still unknown counts as mixed.

## Cost

Two more questions to Slurm as a mesh starts inside a job. On a mixed partition such a mesh is now held to
x86-64-v3.

## Tests

`tests/cluster/cases_clusters.py`: `script_in_a_job_gives_the_bits_of_one_on_the_login_node`.
