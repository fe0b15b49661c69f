# A function that called `sk.moveaxis` on a worker's block started a mesh there, and later was refused

Kind: crash. State: fixed.

## How it showed

The README's example, in the release's own test, where Dask is not installed. xarray's `quantile` then sends the workers
a function whose array namespace is Skerry. At 212931b each worker started a mesh the size of the machine to move one axis. Once
workers were forbidden to start meshes, the example raised.

## Cause

An operation that is given no array of ours goes to the default mesh, in whatever process it is called.

## Fix

On a worker such a call goes to NumPy's function of the same name. Those that have none are still refused.

## Cost

On a worker the result is NumPy's array, and keywords that NumPy lacks raise.

## Tests

`tests/api/test_shipping.py::test_our_functions_take_a_workers_blocks`, and `tests/release/test_readme.py` under `make newest`.
