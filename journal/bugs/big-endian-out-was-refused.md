# A reduction into a big-endian `out` raised

Kind: promise. State: fixed.

Found by a model tester of the latest fixes.

## How it showed

`sum(out=)`, `einsum(out=)`, `cumsum(dtype=x.dtype)` and `trace(dtype=x.dtype)` raised `TypeError`.

## Cause

The byte order reached a ufunc's `dtype=`.

## Fix

They pass on the native dtype.

## Cost

None.

## Tests

In `tests/api/cases_masks_and_byte_order.py`: `a_reduction_of_big_endian_data_may_go_to_a_big_endian_out`.
