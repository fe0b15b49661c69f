# Reading the fixes for users' functions

We read `ops/shipping`, `captured.py`, `replicas.py`, `arguments.py`, `rechecking.py`, `handlers.py`, `collective_check.py`,
`numerics.py` and the change to `ufuncs.py`.

## What held

About fifty functions ran from a module, a script and a Jupyter kernel, and the first two at 212931b as well. They used gsw,
SciPy, scikit-learn, pandas, xarray, Numba, statsmodels, xclim and pint, and dataclasses, enumerations, named tuples, abstract
classes, loggers and decorators. `settings.py` refused none of them. The gallery runs.

## What broke

- [Options set at import](../bugs/options-set-at-import.md) were lost.
- [Modules that had been used, parallel Numba functions and sets](../bugs/stale-settings.md) were refused or wrong.
- [Two ranks that take turns as the root](../bugs/like-collectives-swapped.md) were refused.
- [Large replicas](../bugs/replicas-of-a-function.md) can still differ.

A `singledispatch` function, a pint registry or an `np.errstate` decorator of the script's own cannot be sent, as at 212931b. That raises.

## Changed tests

`test_what_cannot_be_sent_is_imported_and_compared` now holds a connection to SQLite where it held a lock, since a lock can
be sent. Its assertions are the same, so it is as strict, and the lock has a test of its own. The `module` fixture only
tolerates a module that a test has already removed.
