# `scale` of a released mesh first queued for all its old cores

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

An idle mesh is released just when another waits, which is when its owner would ask for fewer cores. But `scale` waited for the workers before it told the launcher the new number, so the mesh woke at its old size, or never.
A released mesh is now told first. That costs nothing.

`released_mesh_is_scaled_to_the_cores_that_are_free`, in `tests/cluster/cases_scaled_meshes.py`.
