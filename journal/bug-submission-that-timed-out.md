# A submission that timed out left a job behind

Kind: promise. State: partly fixed.

## How it showed

`sbatch` gave up on a busy controller, which then accepted the job. Nobody cancelled it.

## Cause

A timeout was taken to mean that there was no job.

## Fix

Each submission has a comment of its own. After a timeout the error is raised as before, and the holder looks for that comment for five minutes and cancels the job.
A job whose `job=` sets `comment` cannot be found in this way. It ends by itself two minutes after it starts, as all such jobs did.

## Cost

Jobs show a comment in Slurm's listings.

## Tests

`tests/cluster/cases_clusters.py`: `submission_that_timed_out_leaves_no_job`.
Still open there: `submission_with_a_comment_that_timed_out_leaves_no_job`.
