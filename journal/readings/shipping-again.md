# Reading the shipping of functions again

We read all of `ops/shipping`, `ops/captured.py`, and the worker's `files_read`, `rechecking` and `agreement`. We then ran about 160 small programs, each as a module and as a script,
before and after the script had called the function, and compared with the script's own answer. Those that failed were run at 212931b too.

## What held

Dataclasses, attrs, scikit-learn's estimators, SciPy's distributions, gsw, Numba's ufuncs and stencils, joblib, pools of threads and processes, logging, tqdm, SQLite, open NetCDF and HDF5 files
of a module, and classes, functions and modules that were defined again. What a script cannot pickle is refused as at 212931b, and so are a name that only a formula or a query mentions, and `np.random.seed` inside a function.

## What broke

| | |
|---|---|
| Patches to well-known packages, and wrappers made by `functools.wraps` | [Fixed](../bugs/patches-are-lost.md) |
| Views, NaN's identity, and other things that a pickle drops | [Fixed](../bugs/views-arrive-as-copies.md) |
| Numba's old copies, after a change that their key missed | [Fixed](../bugs/numba-settings.md) |
| Settings that were taken for a package's own state, `os.putenv`, and SciPy's backends | [Fixed, or refused if a sample shows them](../bugs/options-set-at-import.md) |
| A sample refused a function for a changed file, or for memory that it left unfilled | [Fixed](../bugs/options-set-at-import.md) |
| A first import was not rehearsed past a server or a new file | [Fixed, unless it reads that file](../bugs/module-run-again.md) |
| A file came or went between two reads | [Refused](../bugs/element-read-twice.md) |

Two refusals of what ran at 212931b stay, as each could be wrong: an import that calls a server other than to read, and a compiled function that differs between the script and a worker.
A worker keeps its own number of jobs for joblib, as it does of threads.

## The tests

Each test in `tests/ops/test_rehearsals.py` failed when we took away what it checks, in eight ways. If the filter cannot be installed at all they are skipped, and the cases that need it fail.

`test_samples.py` and `test_a_worker_makes_a_cached_call_to_a_library_that_it_loads` used `setenv` for a setting that cannot be sent. It is sent now, so they set a variable of the C library's instead, and assert what they did.

## A second reading, of those fixes

Another reader took the changes since 8863be6, and ran about 75 programs. Those that failed were run at 8863be6 too. No data was lost.

These held: accessors (cf_xarray, pint, flox), xclim, xgcm, xrft, patches that hold locks or wrap what they replace, chaotic and warm-started functions, parallel Numba, and first imports that make temporary folders,
SQLite files, logs and the caches of Matplotlib and Numba. Of the variables that only C sees, Open MPI leaves two, `IPATH_NO_BACKTRACE` and `HFI_NO_BACKTRACE`, which do no harm. Ray and Slurm were not tried.

| What broke | |
|---|---|
| An object of a package's that the function set up got the driver's old values, and defaults undid the script's setting. Both were wrong answers where no sample was taken | [Fixed](../bugs/options-set-at-import.md) |
| A function was refused for its own log, cache, lock or folder | [Fixed, unless another helper makes it](../bugs/element-read-twice.md) |
| A bootstrap's yes or no was refused by a sample | [Fixed](../bugs/options-set-at-import.md) |
| A lookup table was refused by a sample | [Fixed for Numba's functions](../bugs/sample-reads-past-a-table.md) |
| A broadcast grid, a frozen array, and a function that a module made by `exec` | [Fixed](../bugs/views-arrive-as-copies.md) |
| Older wrong answers: an `exec`'s namespace, an array's order in memory, an error's message, and a NaN of the user's own in a list | [Fixed](../bugs/views-arrive-as-copies.md) |
| `is` on a string, also older | [Fixed for single words](../bugs/is-on-a-copied-value.md) |

The two tests that no longer use `setenv` are as strict. With one scale, `test_a_setting_that_matters_only_to_other_numbers_is_noticed` fails, and if a cached call's result is always sent, so does the test of that.
`setting_in_c_that_matters_only_to_real_data_holds` passes even with one scale, as its variable is now sent. So it tests the environment, and the first of those two has taken over what it tested.

## A third reading, of the last fixes

It took the second readers' fixes of shipping, waiting and the store, and ran about 80 functions, most of them at 8863be6 too. No data was lost.

| What broke | |
|---|---|
| A sample's further tries compiled afresh, and so let stale machine code pass. That was a wrong answer, as at 8863be6 | [Fixed](../bugs/sample-reads-past-a-table.md) |
| A Numba function that calls a package's function missed that package's changed constant, as it always had | [Refused](../bugs/numba-settings.md) |
| `ravel("A")` of a flipped, transposed array was wrong, an `OSError` could lose its `errno`, and a million NaNs took 25 times as long. All were right at 8863be6 | [Fixed](../bugs/views-arrive-as-copies.md) |
| A setting was lost or refused if a package made its object in a local variable first | [Fixed, unless the maker has arguments](../bugs/options-set-at-import.md) |

What held:

- The namespaces of `exec`, `eval`, `runpy` and a doctest; words; NaNs as keys and in pandas; parts of transposed arrays in pandas, xarray, SciPy and Numba.
- An alarm in each of 25 closes, a handler that closes the mesh, asyncio's handler, and an opening on another thread after each of four recoveries.
- Zarr and NetCDF writes that lost a worker, by an ordinary account with the umasks 077, 027, 007 and 002, in its own folder and in two of a group's. Templates behind a link of one's own.
  The judge of a look's programs needs nothing but the standard library and ours.
- By reading alone: a session sends one `Start`, to agents that it has just had started, so a second is never right. A NetCDF draft's workers get the same inode as before unless the file was swapped,
  and one that sees another leaves the write to the driver. Slurm's log. NFS, Ray and Slurm were not tried.

In `test_state_of_packages.py`, `test_samples.py`, `test_foreign_code.py` and `test_kept_arrays.py`, the tests that were changed ask what they did before.
