# The tests with no pins, on conda-forge's Python

All but the measured tests ran at c73b1321 on Python 3.14.8, with NumPy 2.5.5, SciPy 1.18.1, xarray 2026.12.0, zarr 3.5.0, Dask 2027.1.0 and Ray 2.61.0.
The machine had three tasks to a core. 10,544 passed and 33 failed, and five files could not be imported. The run has not been repeated.

| Tests | Cause | Outcome |
|---|---|---|
| About ten, and the five files | pyarrow had come only through xclim, which no longer needs it | It is in the `dev` extra |
| Three | They failed with pins too | Mended |
| `test_ctrl_c_at_each_point_of_a_wait_leaves_no_lock_held` | [Python left a lock held](bugs/ctrl-c-kept-a-lock-on-python-3-14.md) | Fixed |
| `signals_during_opens_saves_writes_and_waits_lose_nothing` | It hung in one run of two, perhaps for the same reason | Not traced |
| `test_each_function_gives_what_it_gives_in_the_script`, `silent_server_of_a_netcdf_file_is_not_given_up` | [A `partialmethod`](bugs/partialmethod-on-python-3-14.md), and [fsspec's retries](bugs/fsspec-retried-a-silent-server.md) | Fixed |
| Three on `unstack`, and on doing without Dask | [The tests](loosened-tests.md) relied on the older xarray | Mended |
| Two expected failures, on `interp` at times and on assigning one chunk | xarray and zarr have mended those | Their marks do not yet depend on the version |
| Two of `test_neighbours.py` | Dask's source has changed, so `compat.enable()` warns that it is untested | Open |
| `test_gaps_are_treated_as_they_are_in_numpys_arrays` | It did not know SciPy's new functions. Now its own bound on one p-value fails, though ours agrees with SciPy's | Open |
| `test_a_hard_spectrum_is_as_accurate_as_lapacks` | Clustered singular values differ from LAPACK's by 65 roundings, where 40 are allowed | Open |
| `test_a_small_array_costs_a_spare_shard_only_its_own_size` | A worker grew by 71.7 MiB, where 70 are allowed | Open |
| `test_a_write_goes_on_after_ctrl_c_has_cut_dasks_import_short` | Not traced | Open |
| `test_a_member_cannot_run_code_as_another` | Its forged bytes never arrive, probably as it calls `os.pidfd_open`, which this Python lacks | Open |
| `pool_of_a_killed_driver_keeps_its_checkpoints_in_the_store` | Its script's pool does not start under the fork server, which is now the default | Open |
