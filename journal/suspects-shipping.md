# Suspects about users' functions

- **Machines with different NumPy or Python: not real.** Under Slurm, a machine with Python 3.13 and NumPy 2.5.5 was refused by name by a driver
  with 3.11 and 2.4.6, alone or beside a matching one. `machine_with_another_numpy_is_refused` in `tests/cluster/cases_clusters.py` keeps
  that. We did not try it on Ray, which makes the same comparison.
- **`test_options_are_set_as_a_worker_first_imports_their_package` failed once: cause not proved.** It asserts that a new worker has not
  imported xarray. Preambles could import it, depending on which test modules had been loaded, and they have gone. A filter that makes errors of
  a package's warnings still can, so the test now runs as a script of its own, with the same assertions.
