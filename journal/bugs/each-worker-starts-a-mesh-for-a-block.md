# A function that called `sk.moveaxis` on a worker's block started a mesh there, and later was refused

Kind: wrong. State: fixed.

Found by the reader who wrote [this review](../readings/small-fixes.md).

## How it showed

The README's example, in the release's own test, where Dask is not installed. xarray's `quantile` then sends the workers
a function whose array namespace is Skerry. At 212931b each worker started a mesh the size of the machine to move one axis. Once
workers were forbidden to start meshes, the example raised.

## Cause

An operation that is given no array of ours goes to the default mesh, in whatever process it is called.

## Fix

On a worker such a call goes to NumPy's function of the same name. Those that have none are still refused.

At first that gave other answers than the script, in silence. `sk.asarray(block)` was the block itself, so a write to one changed both.
`sk.mean` of xarray's or pandas's array skipped gaps, `sk.empty` held leftover memory, and `eig` could be real. Now `api/on_workers.py` gives
NumPy bare arrays, copies a result that shares memory with one that we did not make, and corrects those functions.

## Cost

On a worker the result is a NumPy array, and keywords that NumPy lacks raise. So do `sk.random`, `sk.matmul` and `sk.vecdot`.

## Tests

`tests/api/test_shipping.py::test_our_functions_take_a_workers_blocks` and
`test_our_functions_give_on_a_worker_what_they_give_in_the_script`, and `tests/release/test_readme.py` under `make newest`.
