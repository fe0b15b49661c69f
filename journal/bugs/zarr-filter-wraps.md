# A Zarr filter wrapped what it could not hold

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

400, appended to a store with `FixedScaleOffset`, read back as -255.36. Values were checked only against the array's own dtype.

## Fix

They are checked against the type of a `FixedScaleOffset` or `AsType` filter too, in the same pass. `Delta` with a narrower `astype` is not checked, since its numbers depend on the chunk.

## Tests

`tests/io/formats/cases_additions.py`: `a_value_that_zarrs_packing_filter_cannot_hold_raises`. Siblings are in `test_meanings.py`.
