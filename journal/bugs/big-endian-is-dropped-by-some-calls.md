# Some calls drop a big-endian byte order

Kind: wrong. State: fixed.

Found by a model tester of the latest fixes.

## How it showed

`np.concatenate([x, x], dtype=">f4")` and the case's other calls give the right values in little-endian bytes.

## Cause

`dtype_metadata.inherit` drops the order inside another operation, and these neither call `given` last nor are in `PASSED_ON_BY`.

## Fix

Each has one of those two. Every function that NumPy also has was then called in fifteen ways, which found `nan_to_num`, `round`, `unique`, `insert`, `diag` and a few more.
xarray holds NumPy's scalars as arrays, so ours become arrays where it indexes big-endian data or casts to it.

Some of NumPy's computed results also happen to be big-endian, such as those of `gradient`, `choose` and `linspace` between arrays. Ours are native, as accuracy.md says.

## Cost

None.

## Tests

In `tests/api/cases_masks_and_byte_order.py`: `every_way_to_make_or_cast_an_array_as_big_endian_gives_such_bytes`. Also `tests/api/test_byte_order.py`.
