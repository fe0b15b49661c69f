# Dask's positional arguments were taken in NumPy's order

Kind: promise. State: fixed.

Found by a model developer, from a reader's lead.

## How it showed, and why

`da.std(x, 0, None, True, 1)` raised `ValueError`, since its `keepdims` was taken for `out`. The arguments were passed on as they came. No call that Dask accepts was seen to answer wrongly.

## Fix

From the first parameter at which the two orders can part, they are passed by Dask's names.

## Tests

`tests/integrations/cases_dask_arguments.py`: `positional_arguments_mean_what_they_do_to_dask`.
