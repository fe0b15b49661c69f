# `x.byteswap().view(x.dtype.newbyteorder())` raises

Kind: promise. State: fixed.

Found by a model tester of the latest fixes.

## How it showed

The usual recipe for FITS data raises `AttributeError`. At 444eece its test, `not x.dtype.isnative`, was false, and so it was skipped.

## Cause

Arrays now [say that they are big-endian](cast-to-big-endian-is-ignored.md), but have no `byteswap`, and no view as another dtype.

## Fix

Arrays have `byteswap`, and a view may have either byte order. Workers still hold native numbers, and swap them on the way.

## Cost

Such a view is computed.

## Tests

In `tests/api/cases_masks_and_byte_order.py`: `the_usual_recipe_makes_big_endian_data_native`. `tests/api/test_byte_order.py` swaps random bits, many of which are NaN.
