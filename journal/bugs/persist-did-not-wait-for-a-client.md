# `persist()` returned before a `Client` had read Dask's variable

Kind: lost. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

The store of a dataset with both kinds of array was deleted after `persist()`, and Dask's variable was then all NaN. Under a `Client`, Dask's `persist` only begins the work.

## Fix

Our chunk manager waits for the futures, and raises the error of any that failed. Dask still goes back to the file if it later loses a worker.

## Cost

The call takes as long as Dask's part does.

## Tests

`dasks_variable_beside_ours_outlives_its_store_once_persisted_under_a_client`, in `tests/integrations/cases_other_writers.py`.
