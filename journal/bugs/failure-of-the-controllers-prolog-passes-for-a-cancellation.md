# Failure of the controllers prolog passes for a cancellation

Kind: promise. State: open.

Found by a model tester who wrote none of the library.

## How it shows, and why

K58. P99. An ordinary fault: the site's `PrologSlurmctld` fails once.

Expected: under "recover" the job is replaced, as when a node's prolog fails. Got: "Slurm job 1
was cancelled", though nobody cancelled it.

Cause: `_failed_prolog` in cluster/remote/slurm/job.py goes only by drained nodes.

## What has been tried

No fix is in the library.

## Tests

`tests/cluster/cases_sites.py`: `failure_of_the_controllers_prolog_passes_for_a_cancellation`.
