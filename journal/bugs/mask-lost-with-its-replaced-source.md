# A masked result that replaced its source was lost with a worker

Kind: lost. State: fixed.

Found by a model tester of the latest fixes.

## How it showed

After `x = open_zarr(p) / area`, `to_zarr(x, p, overwrite=True)` and a lost worker, `x.sum(0)` raised `StoreError`.

## Cause

The elements were persisted first, but their mask was not.

## Fix

The mask is persisted in the same way.

## Cost

A byte for each element, and a second read of the source.

## Tests

In `tests/api/cases_masks_and_byte_order.py`: `a_quotient_by_netcdf4s_area_that_replaced_its_source_is_recovered`.

## Since then

Masks are no longer tracked: [a masked array is refused as an operand](../masks.md), so this cannot arise. The tests of what was tracked have gone, and `tests/api/test_masked.py` holds the refusal.
