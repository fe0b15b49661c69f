# `scale` returned 0 if a worker was lost meanwhile

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library, in a record of calls under faults.

With no core free, `scale` looks for some seconds, and then counted the cores of hosts that a failure had closed. It now waits for the workers before it counts, which recovers or raises.

`scale_counts_the_cores_of_a_mesh_that_has_lost_a_worker_meanwhile`, in `tests/cluster/cases_scaled_meshes.py`.
