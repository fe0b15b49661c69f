# A Slurm mesh missed its time limit after the clock went back

Kind: promise. State: fixed.

Found by a model tester.

## How it showed

The login node's clock went back two minutes. The mesh made no checkpoint, and raised at its job's limit.

## Cause

`squeue` works out the time left by its own machine's calendar, and more time was taken for a longer limit.

## Fix

The deadline moves later only if the controller has moved the job's end, and then allows for the lag that has been seen. No reading counts for more than the job's limit.
A clock that was behind from the start still misleads by as long as the job had run before it was first seen to.

## Tests

`tests/cluster/cases_clocks.py`: `mesh_outlives_its_time_limit_though_the_login_nodes_clock_is_set_back` (long). Without the fix it failed in one run of two; the step must come before Slurm is asked again.
`test_a_calendar_that_is_behind_adds_no_time_to_a_job` has no such race.
