# `x.byteswap().view(x.dtype.newbyteorder())` raises

Kind: promise. State: open.

Found by a model tester of the latest fixes.

## How it showed

The usual recipe for FITS data raises `AttributeError`. At 444eece its test, `not x.dtype.isnative`, was false, and so it was skipped.

## Cause

Arrays now [say that they are big-endian](cast-to-big-endian-is-ignored.md), but have no `byteswap`, and no view as another dtype.

## Fix

None has been tried. Swapped floats can be NaN, and every bit of those would have to be kept. The earlier fix stays, as it ended a wrong answer.

## Still failing

In `tests/api/cases_masks_and_byte_order.py`: `the_usual_recipe_makes_big_endian_data_native`.
