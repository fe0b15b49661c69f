# A cancelled Slurm job with a slow epilog was submitted again

Kind: promise. State: fixed.

Found by a tester of the operator's tools.

## How it showed

At a site whose epilog takes 8 s, `scancel` did not stop a mesh with `on_failure="recover"`. It logged that a machine
was lost, submitted another job and went on. Without that option, the error did not say that the job was cancelled or pre-empted.

## Cause

Until its epilog is over, Slurm shows a job that has ended as `COMPLETING`, and hides how it ended. The holder waited
2 s for that to pass, and then said nothing, which the driver took for a lost machine.

## Fix

A time limit, a lost node, a failed script and a lack of memory show in the job's reason, pre-emption in its `PreemptTime`,
and a launch that failed in its count of restarts. Those are acted on at once. Any other job that is completing is reported as "was cancelled or has failed", and its holder goes on asking.
A mesh that recovers by itself waits for the answer before it submits another job, and raises if that is `CANCELLED`.
It now also raises for a cancellation that it learns of only after the failure, as during a recovery.

Two more ways to miss a cancellation were found while testing this. A job that is cancelled in its prolog keeps "Prolog" as its reason,
and was waited for until Slurm forgot it. And if `srun` was just starting, it lingered, so the nodes were taken for silent and the job was replaced.
Both now go by the job's state.

The first version of this fix overlooked the launch that fails on a paused node. Such a job stays `COMPLETING` for as long as the node is silent,
so the mesh raised where it used to try again. `a_node_is_paused_before_the_job_starts`, in `tests/cluster/test_slurm.py`, caught that.

It would be quicker to take every such job for cancelled, but one whose script has ended looks the same,
and that should be replaced.

## Cost

If the job was not cancelled, and its reason does not show that, an automatic recovery waits for the epilog. So does the error
of a job that is cancelled before its workers have started. After two minutes the mesh raises, and `recover()` submits another job.

## Tests

`tests/cluster/cases_clusters.py`: `cancelled_job_is_not_replaced_during_its_epilog`,
`job_that_is_cancelled_as_it_starts_is_not_replaced_during_its_epilog` and `error_says_how_the_job_ended_without_waiting_for_its_epilog`.
`job_that_is_cancelled_in_its_prolog_is_not_waited_for` and `job_that_is_cancelled_as_srun_starts_is_not_replaced` show the other two.
`job_that_ended_uncancelled_is_replaced_after_its_epilog` guards against the quicker fix.
