# A node that failed the site's prolog stopped a mesh that should have recovered

Kind: promise. State: fixed.

Found by a tester of the fixes to Slurm's cancellations.

## How it showed

Many sites check a node's health in their prolog. When that failed on one node, a mesh with `on_failure="recover"` raised
"Slurm job 1 was cancelled", though nobody had cancelled it and other nodes were free.

## Cause

Slurm drains such a node. It cannot requeue our job, so it records it as `CANCELLED`, with no reason, just as after `scancel`.
At a site with no epilog the mesh had always raised. A slow epilog had hidden that state, so that the mesh tried again,
until [the holder learnt to wait for it](cancelled-job-submitted-again.md).

## Fix

If our job is cancelled or completing before its pilots have started, the holder asks whether any of its nodes is drained.
Slurm gives out no drained node, so that has happened since. The error names the node, and the job is replaced.
The drain's reason is not read, since a health check may give its own.

## Cost

A job that somebody cancels as it starts is replaced if one of its nodes was also drained in that time.
A prolog that fails everywhere drains the nodes of each of the mesh's tries, and not only those of the first.
A failure of `PrologSlurmctld` drains nothing, and still passes for a cancellation.

## Tests

`tests/cluster/cases_clusters.py`: `job_that_slurm_cancels_for_a_failed_prolog_is_replaced`.
`node_that_is_drained_outside_the_job_does_not_excuse_a_cancellation` guards against a fix that goes too far.
