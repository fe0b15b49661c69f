# A cancelled Slurm job is submitted again if the controller is slow

Kind: promise. State: fixed.

Found by a tester of the fixes to Slurm's cancellations.

## How it shows

Somebody cancels the job of a mesh with `on_failure="recover"`, and `slurmctld` stalls just then. The mesh logs that a machine was lost,
submits another job and goes on. Its answers are right, but it should have raised. 212931b does the same.

## Cause

The holder gives each question to Slurm 3 s, and the driver gives the holder 4 s, twice. No answer is taken for "it was not cancelled".
To learn how a completing job ended takes four questions, so a controller that needs over a second for each can be enough.

## Fix

A mesh must recover within its job with no controller, so only the step to a new job waits. That step needs the controller anyway.
Before it, the driver tells the old holder that it is leaving. The holder asks for the job's state on its own thread, so as not to seem lost, and answers only once Slurm has.
It does the same if the job's step ends and Slurm does not say why. This is the wait that there was already for an epilog, so after two minutes the mesh raises.

## Cost

One more question to Slurm before a job that is still running is replaced.

## Tests

`tests/cluster/cases_clusters.py`: `cancelled_job_is_not_replaced_if_the_controller_is_slow`.
