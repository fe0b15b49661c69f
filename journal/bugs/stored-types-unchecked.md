# Only integer types, and only our own variables, were checked as they were stored

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed

A gap in a mask read back as True, 1e40 as infinity, step 40000 of an `int16` coordinate as -25536, and -9.99 as a gap.

## Cause

The check knew only integer types, only fill values in `encoding`, and only arrays on a mesh.

## Fix

It covers booleans, floats and complex numbers, every fill value in the encoding or the attributes, and every variable of a write that has one of ours. Doubles that are stored as singles now cost one more cast of each tile.

## Tests

`a_gap_in_a_mask_is_not_written_as_true`, `a_float_that_overflows_its_stored_type_raises`, `a_numpy_variable_beside_ours_does_not_wrap`, `value_becomes_a_gap_if_the_fill_value_is_among_the_attributes` and `tests/io/formats/test_encodings.py`.
