# The default mesh overfills a small container

Kind: crash. State: open.

Found by a model tester who wrote none of the library, at bb67c6d8. No fix has been tried yet.

## `default_mesh_overfills_a_small_container`

Plain use: in a container of 1 GiB, a script with no function of its own fills the default mesh until it spills, and writes one array to Zarr.

Expected all its processes to stay within 1 GiB. They held about 1,070 MiB that the kernel cannot take back, in every run. The limit is only shown to Skerry in files, and no kill was provoked.

Cause: `LocalLauncher.__init__` in cluster/local.py gives arrays 90% of what is free, whatever the container's size. The agent, the compiler, the workers' Pythons and the script's later imports need more than the rest. A mesh on Dask or Slurm sets 200 or 300 MiB aside, and then takes 85%. The control makes too few arrays to fill the mesh.

The case is in `tests/cluster/cases_small_container.py`.
