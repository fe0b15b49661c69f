# Some calls drop a big-endian byte order

Kind: wrong. State: open.

Found by a model tester of the latest fixes.

## How it showed

`np.concatenate([x, x], dtype=">f4")` and the case's other calls give the right values in little-endian bytes.

## Cause

`dtype_metadata.inherit` drops the order inside another operation, and these neither call `given` last nor are in `PASSED_ON_BY`.

## Fix

None has been tried. Each call needs one of those two.

## Still failing

In `tests/api/cases_masks_and_byte_order.py`: `every_way_to_make_or_cast_an_array_as_big_endian_gives_such_bytes`.
