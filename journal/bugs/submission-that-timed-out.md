# A submission that timed out left a job behind

Kind: promise. State: fixed.

Found by the outside check of 212931b.

## How it showed

`sbatch` gave up on a busy controller, which then accepted the job. Nobody cancelled it.

## Cause

A timeout was taken to mean that there was no job.

## Fix

Each submission has a comment of its own. After a timeout the error is raised as before, and the holder looks for that comment for five minutes and cancels the job.
The same mark ends its script. If `job=` sets `comment`, the holder looks for the mark in the scripts of the jobs that have that comment.

## Cost

Jobs show a comment in Slurm's listings. After a timeout with a comment of the user's own, each look asks the controller once for each job that shares it.

## Tests

`tests/cluster/cases_clusters.py`: `submission_that_timed_out_leaves_no_job`, `submission_with_its_own_comment_that_timed_out_leaves_no_job`,
`submission_with_a_comment_that_timed_out_leaves_no_job`.
