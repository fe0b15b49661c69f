# `min_cores=` is counted in groups of cores

Kind: promise. State: open.

Found by a model tester who wrote none of the library. No fix has been tried yet.

`Mesh(6, min_cores=3, memory_limit="400MiB")` waits on four idle cores of 300 MiB each, and says that it needs six. A worker whose limit is over one core's memory takes several cores.
`_settled_for`, in `cluster/remote/placement.py`, compares `least`, which is cores, with `room`, which counts such groups. `RemoteLauncher.want` mixes the same units.

`mesh_of_large_workers_starts_once_its_min_cores_are_free`, in `tests/cluster/cases_scaled_meshes.py`.
