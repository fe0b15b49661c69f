# The tests with no pins, on conda-forge's Python

All but the measured tests ran at c73b1321 on Python 3.14.8, with NumPy 2.5.5, SciPy 1.18.1, xarray 2026.12.0, zarr 3.5.0, Dask 2027.1.0 and Ray 2.61.0.
The machine had three tasks to a core. 10,544 passed and 33 failed, and five files could not be imported. Only [parts of it](#the-reruns) have been repeated.

| Tests | Cause | Outcome |
|---|---|---|
| About ten, and the five files | pyarrow had come only through xclim, which no longer needs it | It is in the `dev` extra |
| Three | They failed with pins too | Mended |
| `test_ctrl_c_at_each_point_of_a_wait_leaves_no_lock_held` | [Python left a lock held](bugs/ctrl-c-kept-a-lock-on-python-3-14.md) | Fixed |
| `signals_during_opens_saves_writes_and_waits_lose_nothing` | [The same, from within a profiler or another handler](bugs/second-signal-kept-a-lock-on-python-3-14.md) | Fixed |
| `test_each_function_gives_what_it_gives_in_the_script`, `silent_server_of_a_netcdf_file_is_not_given_up` | [A `partialmethod`](bugs/partialmethod-on-python-3-14.md), and [fsspec's retries](bugs/fsspec-retried-a-silent-server.md) | Fixed |
| Three on `unstack`, and on doing without Dask | [The tests](loosened-tests.md) relied on the older xarray | Mended |
| Two expected failures, on `interp` at times and on assigning one chunk | xarray and zarr have mended those | The first is skipped once it has passed there. The second is fixed for every zarr |
| Three of `test_neighbours.py` | The sources of Dask, xclim, SciPy and Python have changed, so `compat.enable()` warned that they are untested | They are listed, and Dask's new functions have a test. `make suites` was not run on them |
| `test_gaps_are_treated_as_they_are_in_numpys_arrays` | SciPy now gives that p-value in single precision | [Mended](loosened-tests.md) |
| `test_a_hard_spectrum_is_as_accurate_as_lapacks` | The 65 roundings were LAPACK's own error | [Mended](loosened-tests.md) |
| `test_a_small_array_costs_a_spare_shard_only_its_own_size` | A worker grew by 71.7 MiB, where 70 are allowed | **Open.** It passed both reruns, unchanged, and the cause is unknown |
| `test_a_write_goes_on_after_ctrl_c_has_cut_dasks_import_short` | [Its fix](bugs/ctrl-c-left-half-of-dask.md) relied on Dask's having been imported again | Fixed |
| `test_a_member_cannot_run_code_as_another` | It called `os.pidfd_open`, which this Python lacks | Mended |
| `pool_of_a_killed_driver_keeps_its_checkpoints_in_the_store` | Its script's pool does not start under the fork server, which is now the default | Mended |

## The reruns

These used the installed wheel, with later source copied over it, on four busy cores. The tests that the table names all pass there.
At 3bdd34cb, the files of tests/api, chaos, compat, integrations, io/formats and shipping that had changed since 03a429b9 ran too, with two on dry runs, but for their measured tests.
839 passed, 13 failed as expected, and one failed, which is now [fixed](bugs/concat-with-the-newest-dask.md):

- `dask_operand_from_a_replaced_store_is_not_decoded_with_the_old_scale`. Dask 2027.1 has a namespace of the Array API, so `xr.concat` of its array and ours raises `TypeError`, "Mixed array types".

The wheel of d3b1a16e was also installed alone, with `[xarray]` and no pins, outside the checkout. That took NumPy 2.6.0, on which these reruns were not made.
The README's example printed its 3.8. The main job, at 16x4x96x200 on 2 by 3 workers and three machines, ran from load to save, and matched NumPy to 8.6e-15.
The example warned of one new patch to xarray, whose source is now listed.

## With the oldest versions allowed

This was Python 3.11.2, with every lower bound of pyproject.toml, such as NumPy 2.4.1, zarr 3.1.6, xarray 2026.9.0 and h5py 3.11.0. The rest were free: SciPy 1.17.1, pandas 3.1.2, Numba 0.64.0 and Dask 2027.1.0.
That Python's own pip was still searching for a boto3 and a botocore after eight minutes, so `make oldest` now pins those.
The measured tests were left out, and so were all other folders.

| Folder of tests | Source | Passed | Failed |
|---|---|---|---|
| api | 03a429b9, with the first of the fixes above | 1,880 | One, for [a bug that only a wheel showed](bugs/metadata-passed-for-an-input.md). Fixed |
| integrations | The same | 759 | None |
| io/formats | The same | 1,981 | `test_a_large_one_is_refused_once_it_has_changed`, once: the folders above a store counted as a function's inputs. They no longer do at 3bdd34cb |
| scipy | The same | 883 | None |
| compat | The same | 152 | The list of patches' sources, which now passes |
| ops | The same | 1,472 | None |
| shipping, with api/test_checksums.py | 3bdd34cb | 625 | The three below, which are **open** |

- `test_all_that_the_tested_packages_require_is_listed`: our own `deflate` is not among the listed packages, which shows only with a wheel.
- `test_each_function_gives_what_it_gives_in_the_script[patches]`: tqdm 4.66's `progress_apply` raises with pandas 3.1, in the script itself.
- The same test's `[numba]`: after an enumeration was made anew, a worker's compiled function gave the old value. The audit refused it. It was not traced, and passes with the pinned Numba.
