# A cancelled Slurm job sometimes printed `Terminated` in the notebook

Kind: promise. State: fixed.

## How it showed

`test_on_slurm[slurm_ends_the_job]` failed once in 22 runs, as that word came before the error.

## Cause

Slurm signals a step's processes one by one. If the pilot's shell is the last, it reports its child's end on standard error, which the
driver shows because users' functions print there.

## Fix

That line is kept back, as Slurm's own are. It still goes to the job's log, if there is one.

## Cost

A function that prints just that word is not shown.

## Tests

`tests/cluster/test_slurm.py`: `the_shell_of_a_pilot_is_the_last_to_be_ended`.
