# The cache of plans left a descriptor open for each mesh

Kind: crash. State: fixed.

Found by a model tester who wrote none of the library, at bb67c6d8.

A script that opened about 1,000 meshes in turn ran out of descriptors. Each mesh opened the folder of plans, and nothing closed it.

[The cache](../plans-on-disk.md) has been deleted, as its gain of about 0.1 s a run was within the scatter.

`a_script_that_opens_many_meshes_in_turn_runs_out_of_descriptors`, in `tests/driver/cases_many_meshes.py`.
