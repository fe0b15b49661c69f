# The audit kept a job from being checkpointed before its time limit

Kind: promise. State: fixed.

Found by the long form of the cluster's tests.

## How it showed

A chain of 13 applications of a function of 8 s, in Slurm jobs of one minute, did not outlive its job.

## Cause

A checkpoint waits for the verdicts, since the evidence goes with the workers. Each application that is audited costs at least one block, so five took 32 to 40 s. The margin before the limit did not count that.

## Fix

The margin counts one block for each application that awaits its audit, at the longest batch's time or 20 s, whichever is less.
A margin is at most half of a job, so in a very short one that is not enough. There `audit="auto"` leaves out a block of over 0.2 s that would leave too little time for the checkpoint. An audit that was asked for is never cut.

Not built: a budget for each verdict would skip whole functions in jobs that have no limit. To audit after the move would let `resume=` carry on from values that had not been judged.

## Cost

A job is given up as much as 20 s earlier for each such application. The margin does not know how long `audit="all"` will take.

## Tests

`chain_of_long_operations_that_is_saved_outlives_the_time_limit` in `tests/cluster/cases_clusters.py`, and the two on audits in `tests/driver/recovery/test_time_limit.py`.
