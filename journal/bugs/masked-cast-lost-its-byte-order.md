# A masked result that was cast to big-endian was little-endian

Kind: wrong. State: fixed.

Found by a model tester of the latest fixes.

## How it showed

`(x / area).astype(">f4")` gave little-endian bytes.

## Cause

The `where` that puts NaN beneath the mask gives a native array.

## Fix

Its result is given the dtype that was asked for.

## Cost

None.

## Tests

In `tests/api/cases_masks_and_byte_order.py`: `a_quotient_by_netcdf4s_area_that_is_cast_last_to_big_endian_is_written_so`.

## Since then

Masks are no longer tracked: [a masked array is refused as an operand](../masks.md), so this cannot arise. The tests of what was tracked have gone, and `tests/api/test_masked.py` holds the refusal.
