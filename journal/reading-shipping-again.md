# Reading the shipping of functions again

We read all of `ops/shipping`, `ops/captured.py`, and the worker's `files_read`, `rechecking` and `agreement`. We then ran about 160 small programs, each as a module and as a script,
before and after the script had called the function, and compared with the script's own answer. Those that failed were run at 212931b too.

## What held

Dataclasses, attrs, scikit-learn's estimators, SciPy's distributions, gsw, Numba's ufuncs and stencils, joblib, pools of threads and processes, logging, tqdm, SQLite, open NetCDF and HDF5 files
of a module, and classes, functions and modules that were defined again. What a script cannot pickle is refused as at 212931b, and so are a name that only a formula or a query mentions, and `np.random.seed` inside a function.

## What broke

| | |
|---|---|
| Patches to well-known packages, and wrappers made by `functools.wraps` | [Fixed](bug-patches-are-lost.md) |
| Views, NaN's identity, and other things that a pickle drops | [Fixed](bug-views-arrive-as-copies.md) |
| Numba's old copies, after a change that their key missed | [Fixed](bug-numba-settings.md) |
| Settings that were taken for a package's own state, `os.putenv`, and SciPy's backends | [Fixed, or refused if a sample shows them](bug-options-set-at-import.md) |
| A sample refused a function for a changed file, or for memory that it left unfilled | [Fixed](bug-options-set-at-import.md) |
| A first import was not rehearsed past a server or a new file | [Fixed, unless it reads that file](bug-module-run-again.md) |
| A file came or went between two reads | [Refused](bug-element-read-twice.md) |

Two refusals of what ran at 212931b stay, as each could be wrong: an import that calls a server other than to read, and a compiled function that differs between the script and a worker.
A worker keeps its own number of jobs for joblib, as it does of threads.

## The tests

Each test in `tests/ops/test_rehearsals.py` failed when we took away what it checks, in eight ways. If the filter cannot be installed at all they are skipped, and the cases that need it fail.

`test_samples.py` and `test_a_worker_makes_a_cached_call_to_a_library_that_it_loads` used `setenv` for a setting that cannot be sent. It is sent now, so they set a variable of the C library's instead, and assert what they did.
