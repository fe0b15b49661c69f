# A mesh waits for ever on a Dask cluster that adapts slowly

Kind: hang. State: open.

Found by a model tester who wrote none of the library, at bb67c6d8. No fix has been tried yet.

## `mesh_waits_for_ever_on_a_cluster_that_adapts_more_slowly`

Plain use: a Dask cluster has `adapt(maximum=4, target_duration="10s")`, or that setting in a site's configuration, and a mesh asks for two workers.

Expected the cluster to grow to two. It grew to one and stayed there, in every run, so the mesh waits for ever. Only this case's `queue_timeout` ends the wait.

Cause: `waiting_tasks` in cluster/remote/dask/choosing.py asks for cores by a number of tasks that suits only the default of 5 s, and `Booking._ask_for` never raises it. The control has 5 s.

The case is in `tests/cluster/cases_dask_waits.py`.
