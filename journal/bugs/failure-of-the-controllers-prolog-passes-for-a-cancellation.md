# Failure of the controllers prolog passes for a cancellation

Kind: promise. State: open.

Found by a model tester who wrote none of the library.

## How it shows, and why

K58. P99. An ordinary fault: the site's `PrologSlurmctld` fails once.

Expected: under "recover" the job is replaced, as when a node's prolog fails. Got: "Slurm job 1
was cancelled", though nobody cancelled it.

Cause: `_failed_prolog` in cluster/remote/slurm/job.py goes only by drained nodes.

## What has been tried

No fix is in the library. On Slurm 22.05.8, `scontrol show job` was compared for this job and for one that `scancel` had ended during a slow prolog. Both had `JobState=CANCELLED Reason=None`, `ExitCode=0:0`, `Restarts=0`, a node, and no run time.
So by that record, to replace one is to replace the other, which somebody has cancelled on purpose. Accounting may say who cancelled a job, but not every site has it, and it was not tried.

## Tests

`tests/cluster/cases_sites.py`: `failure_of_the_controllers_prolog_passes_for_a_cancellation`.
