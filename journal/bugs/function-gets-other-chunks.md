# A function gets other chunks than those asked for

Kind: wrong. State: fixed.

Found by the outside check of 212931b.

## How it showed

A running total by `numba.guvectorize` started again on each worker. After `ffill`, a dimension that had been
asked for whole was cut. `from xarray import map_blocks` called the function once, on the whole.

## Cause

Any ufunc was taken to see one place at a time. Results of functions of whole lines, of `linalg`, `cov` and
`ufunc.outer` lost their chunk labels. Patches only rebound names in xarray's own modules.

## Fix

A generalised ufunc ignores chunks only if its core dimensions are the call's and no axis is bound to it. One
function, `batch_result`, labels such results as Dask does. A patched function that is public in its package
has its own code redirected, so it does not matter how it was reached.
A result's own dimension gets no label if the operand's was in several chunks, as `to_zarr` would then write it
as one.

## Cost

None.

## Tests

tests/api/adapters/cases_adapters.py: `generalised_ufunc_gets_the_chunks_that_were_asked_for`,
`whole_dimension_stays_whole_after_filling_it`. tests/api/cases_values.py:
`map_blocks_imported_by_name_still_works_by_chunks`. tests/api/adapters/test_as_without_us.py: the tests on
chunks.
