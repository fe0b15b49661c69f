# A cancelled Slurm job sometimes printed `Terminated` in the notebook

Kind: promise. State: fixed.

Found by a test that failed now and then.

## How it showed

`test_on_slurm[slurm_ends_the_job]` failed once in 22 runs, as that word came before the error.

## Cause

Slurm signals a step's processes one by one. If the pilot's shell is the last, it reports its child's end on standard error, which the
driver shows because users' functions print there.

## Fix

That shell has no standard error of its own. The prologue and the pilot keep theirs. At first the driver dropped the line, and with it any that a function had printed.

## Cost

None.

## Tests

`tests/cluster/test_slurm.py`: `the_shell_of_a_pilot_is_the_last_to_be_ended`, which also has a function print that word.
