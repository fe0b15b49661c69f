# A recovery late in a job made the next job seem futile

Kind: promise. State: fixed.

Found by the outside check of 212931b.

## How it showed

A worker died with 20 s of the job left. At the time limit the mesh refused to submit another, though the work fitted in one.

## Cause

The work at risk was compared with the age of the newest workers, and a recovery starts new ones within a job.

## Fix

It is compared with the most time that any of the mesh's jobs has had left.

[A check of the promises](../promise-checks.md) met it again (seed 5108). Slurm had let the job run 29 s past its limit, and that time counted as work
at risk but not as a part of the job. It now counts as both. At first each new question to Slurm, twice a minute, moved the job's end to the present and so forgot the overtime.

## Cost

None.

## Tests

`tests/cluster/cases_clusters.py`: `recovery_late_in_a_job_does_not_make_the_next_job_futile`.
`tests/driver/recovery/test_time_limit.py`: `test_a_jobs_overtime_does_not_make_the_next_seem_futile` and `test_asking_slurm_again_does_not_forget_the_overtime`.
