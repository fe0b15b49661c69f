# Dask's tasks cannot use the mesh that is waiting for them

Kind: hang. State: partly fixed.

Found by model testers who wrote none of the library.

## How it showed, and why

An operation computes a Dask operand while it holds the mesh's lock, so a task that uses one of our arrays waits for ever.

## What has been tried

Dask's own threads are now refused the mesh, with advice. To run the graph again on the caller's thread passed both cases below, but ran finished tasks twice, so a sequential reader gave the next record. That was undone.

## Still failing

- `operand_whose_task_uses_the_mesh_ends_under_a_client_of_threads`, which needs `--thorough`. That client's threads do not have the caller's context, so they are not refused.
- `dask_array_that_holds_a_scalar_of_ours_can_be_moved`, which is refused.
