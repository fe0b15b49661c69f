# A cancelled Slurm job is submitted again if the controller is slow

Kind: promise. State: open.

Found by a tester of the fixes to Slurm's cancellations.

## How it shows

Somebody cancels the job of a mesh with `on_failure="recover"`, and `slurmctld` stalls just then. The mesh logs that a machine was lost,
submits another job and goes on. Its answers are right, but it should have raised. 212931b does the same.

## Cause

The holder gives each question to Slurm 3 s, and the driver gives the holder 4 s, twice. No answer is taken for "it was not cancelled".
To learn how a completing job ended takes four questions, so a controller that needs over a second for each can be enough.

## What a fix needs

None has been tried. A mesh must recover within its job with no controller, so only the step to a new job may wait.
That step needs the controller anyway. Before it, the driver should ask the old holder for the job's state, and wait as long as that takes.
The holder would have to ask on its own thread, so as not to seem lost meanwhile.

## Tests

`tests/cluster/cases_clusters.py`: `cancelled_job_is_not_replaced_if_the_controller_is_slow`, which is expected to fail.
