# Ctrl-C ends a mesh on a local Dask cluster

Kind: crash. State: open.

Found by a model tester who wrote none of the library, at bb67c6d8. No fix has been tried yet.

## `ctrl_c_ends_a_mesh_on_a_local_dask_cluster`

Plain use: a script or a notebook has `Client()` and a mesh on it. Ctrl-C, like Jupyter's stop button, sends SIGINT to the whole process group.

Expected the finished array to stay, and the mesh to be ready. Got `MeshError` at every later line, in every run, and also from a real kernel of Jupyter's. A recovery then waits for ever, as the cluster has no workers left. Dask loses those with no mesh too, but on-dask.md does not say so.

Cause: the signal ends Dask's worker processes. `start` in cluster/remote/dask/task.py keeps the signal from the pilot, but `_end_with` and `main` then end it with its Dask worker. The control signals only the script.

The case is in `tests/cluster/cases_dask_waits.py`.
