# Trying the further samples, and the refusal of a number that says loaded

We applied 38 small packages twice each, with these changes and without them. We did the same for numbagg, flox, properscoring, PyYAML and xclim, and applied six functions of scikit-learn and joblib with `n_jobs` set.

## What the changes broke

| | |
|---|---|
| A package's Numba function with a table was refused if a helper read another module's number | [Narrowed](../bugs/packages-numba-constant.md), so replacing that number goes unnoticed again |
| So is one that is passed its table or makes it, or lies beside a list of the package's objects | [Open](../bugs/sample-reads-past-a-table.md) |
| A function that could reach a getter which has loaded is refused, though it never calls it | [Kept, as a cost](../bugs/copied-state-loses-its-ties.md) |

A function that is newly tried took about 0.3 s longer at each application. One that sleeps for 0.3 s took 8 s longer, and one that never ends on some made-up data took 5 s longer.

## What held

No real package's function that we applied was refused. We also pickled calls of 840 functions and classes of real packages. None raised, and none is newly tried on a sample.

With Skerry as xarray's chunk manager, functions opened Zarr and NetCDF and called `.chunk()` rightly. Datasets that SciPy had opened from bytes could be read and closed on workers.
`persist()` gave the right values for variables without chunks, in Zarr and NetCDF, under four selections.

## The tests

The new cases gave the same outcomes in each of four runs, five at a time on two cores.
`array_changed_in_place_since_numba_froze_it_is_noticed` is as strict now that it is marked `measured`. Its body and its time limit are the same, and `make test` runs it in its second pass.
