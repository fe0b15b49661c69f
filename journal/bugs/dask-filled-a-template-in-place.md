# Dask's part of a delayed write went into a colleague's store

Kind: lost. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

A colleague replaced the store while Dask computed its variable of our template. Both returned, and the store was half theirs. Dask was given the array in its place, and the template was checked only before it began.

## Fix

Dask now fills drafts, which are published under a claim, and only if the template is still there (`integrations/xarray/dasks_staged_writes.py`). The template keeps its marks until then.

## Cost

Dask's chunks are moved once more, which in an object store is a copy. That was not timed.

## Tests

`dasks_part_of_a_delayed_write_spares_a_store_that_has_replaced_its_template`, in `tests/integrations/cases_other_writers.py`.
