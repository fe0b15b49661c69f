# Trying to break the shipping of state

We read `ops/shipping`, but for `compiled`, `fingerprints`, `namespaces` and `draws`, and the worker's `agreement`, `files_read` and `rechecking`.

## What held

About 60 functions that use SciPy, pandas, xarray's accessors, scikit-learn, statsmodels, gsw, cftime, Numba, pint, Matplotlib, netCDF4, h5py,
Zarr, Arrow, Pillow and tqdm gave the script's answers, but for one that holds a `UnitRegistry`, which is refused as at 212931b. So did functions that read NetCDF in C,
write their own files, or use SQLite, threads or other programs, and one such on Ray and one over MPI. A rehearsal of 9 s did not trip a
deadline of 3 s. Replicas agreed on NaN, views, long doubles, `block_id` and `block_info`. Slurm was not tried.

## What broke

| | |
|---|---|
| Workers skipped a set-up that the script had done, shared one scratch folder, and called cached functions for nothing | [Partly fixed](../bugs/set-up-on-first-use.md) |
| A function was refused while another thread used its package, and a large cache took seconds to send | [Fixed](../bugs/set-up-on-first-use.md) |
| A package's setting had no effect behind a cache that its setter empties, or if it has a default on first use | [Fixed](../bugs/options-set-at-import.md) |
| An import's call to a server was repeated, and hid what came after it | [Refused now](../bugs/lines-before-an-option-run-again.md), [with one form left](../bugs/module-run-again.md) |
| An import failed on the folder that its own rehearsal had made | [Fixed](../bugs/module-run-again.md) |
| A script that chose Arrow's memory pool or its handling of signals was refused | Fixed: such names are the process's own |

A script that calls `scipy.fft.set_global_backend` is still refused, even for SciPy's own backend. All of these rules go by the shape of
code, so a package that keeps its notes in another way can still be misjudged.

## The tests that were changed

| Test | Verdict |
|---|---|
| `test_harm_that_the_option_depends_on_is_not_done_again` | Stricter: it wants the right answer, and its helper still checks that the file is whole |
| `test_an_installed_package_has_the_drivers_data_and_version` | Stricter: the right answer, and both checks in both kinds of folder |
| `test_a_setting_deep_in_an_installed_package_takes_effect` | Stricter: the script's answer, which must have changed |
| `test_options_are_set_as_a_worker_first_imports_their_package` | The same two checks, in a process of its own |

One more was only renamed, and no case's body was changed.
