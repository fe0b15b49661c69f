# A mesh could not queue on Ray beside a placement group that has no cores

Kind: crash. State: fixed.

Found by a tester of the connectors.

## How it showed

On an existing Ray cluster where someone held `[{"GPU": 1}]`, a mesh that had to wait failed with `KeyError('CPU')`. 212931b does the same.

## Cause

To say how many cores are free, it adds up those of every group, and took each bundle to have some.

## Fix

A bundle with no `CPU` has none.

## Cost

None.

## Tests

`mesh_queues_on_ray_beside_a_group_that_has_no_cores` in `tests/cluster/cases_clusters.py`.
