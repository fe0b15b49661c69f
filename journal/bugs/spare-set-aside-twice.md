# In a job that had lost a node, the next mesh still set its spares aside

Kind: promise. State: fixed.

Found by a tester of the operator's tools.

## How it showed

A batch job of two nodes ran two scripts in turn, each with `--spares 1`, and lost its second node. The next script failed
with "it was granted no machines". In a larger job the workers were crowded on too few nodes, while one stood idle.

## Cause

The job was judged by its environment, which has the nodes that it began with. The count of spares was lowered for a node
that was silent, but not for one that Slurm had already taken out of the job.

## Fix

In the driver's own job, a mesh keeps only as many spares as leave it the cores and the machines that it asked for.

## Cost

None.

## Tests

`tests/cluster/cases_clusters.py`: `next_mesh_in_a_job_that_has_lost_a_node_does_without_that_spare`.
