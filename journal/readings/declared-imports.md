# Trying to break declared imports

A model that wrote none of it read `ops/shipping`, but for `checks/`. [The design](../declared-imports.md) has its own entry.

## The replaced tests

We ran 507 tests of 1df7273, from the thirteen files in `tests/api` that were deleted or moved, against the new library. 101 passed, and 393 were refused with advice to declare.
Of the other 13, twelve expect a deleted inside or other words in an error, or are now refused by the audit.
The last expects a refusal of data on which the answer is right. None showed a wrong value, but two classes that unpickling changes were left to the audit. Those are now right without it.

The merged variants are rows of `states_of_packages.py` again, 24 in all. Those that tested only the deleted survey and trial stay out.
At 1df7273, all 25 tests of `test_settings.py` and `test_numba.py` fail. We did not run the files there that need `imports=`.

A fault test of Ctrl-C had been changed from `__import__` to `importlib` once it passed, which lost the scenario. Both are kept now. The second is still a known bug.

## What broke

Each has a test that failed first.

| What | Fix |
|---|---|
| Workers imported pandas, SciPy and more for any function. Every class of errors had been registered with `copyreg`, so the user's were sent, and with them all that their modules import | What is registered for a class goes only with that class |
| A subclass of `float` or `dict` that converts in `__new__` or `__setitem__` converted twice | It is remade by its built-in base |
| A cached call that changed `self`, or a list by way of `heapq`, was made twice | A call is repeated only if it holds nothing of the user's that can change. No bytecode or list of methods says whether it does change it |
| `importlib` gave a function an unlisted package that another had loaded | It is refused whether loaded or not, if the script has the package |
| A function opened a shared library whose state the script had set | `setup` must have opened it |
| A Dask graph that moved with `unchanging=True` lacked the state of the user's modules | It is captured as a function is |
| `smf.ols("a ~ np.sin(t)", ...)` was refused, as `np` was not sent | The small globals that a formula names are sent |
| netCDF4's `default_fillvals` was not in the table | It is |

We did not refuse only the libraries that the script has loaded. The audit loads them there, so a second call would have been refused after the first had passed.

## The cost of a foreign ufunc

Milliseconds of the calling thread's time, as medians of 30 on a loaded machine, with xclim, MetPy, Matplotlib and scikit-learn imported.

| | Before | After |
|---|---|---|
| `special.erf` | 6.7 | 0.75 |
| `gsw.rho` | 6.4 | 1.2 |
| `np.sin`, which is not captured | 0.02 | 0.02 |

Half of the time went on surveying `sys.modules`, which a ufunc in C does not need. Parsing the environment only where C's copy differs saved about 6%, by the profile.
No capture is cached, so none can be stale. The largest part that is left is reading the environment.

## What held

27 of 29 functions were right with no new argument, and the other two were the formulas. They used gsw, statsmodels, scikit-learn, scikit-image, Numba, pyproj, MetPy, xclim,
SciPy, cftime, Matplotlib and a helper module. So were functions in IPython's cells, and Dask graphs over NetCDF and Zarr.
We compared the table with the settings that we know of, not with each package's manual.

## What still guesses from names

Where a miss raises: which of the user's globals are sent, by names, by the words of formulas, and by calls such as `getattr` and `import_module`.

Where a miss is left to the audit:

- Which patches and numbers of listed packages are sent.
- Which cached calls make something of the process's own: `mkdtemp`, `getpid`, `fileno`, `os.open` and the like.
- Whether a function uses `ctypes`, or compares a type with `set`, or has `id`s as keys.
- Which variables of the environment are credentials.

## What only the audit covers

- State that is set through `ctypes` in a library that the worker has anyway, such as the C library. It is [a listed package's insides](../bugs/insides-of-a-listed-package.md).
- An unlisted package that a function takes straight from `sys.modules`, after another package has loaded it.
- Settings of the packages that are listed only because others require them, such as PyYAML's resolvers.
