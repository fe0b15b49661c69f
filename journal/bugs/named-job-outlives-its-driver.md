# A named Slurm job outlived its driver

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

A job that was given `job-name` kept its nodes after its driver and `srun` were killed. It was right at 444eece.
So as never to cancel another job, a pilot had begun to pass `SLURM_JOB_NAME` to `scancel`. Within a step that is the step's name.

## The fix

The holder asks Slurm for the job's name as it starts, and tells the pilots. That also covers a name that the site has changed on submission.

## Tests

`tests/cluster/cases_named_jobs.py`: `job_with_a_name_of_its_own_ends_when_its_driver_is_killed`.
