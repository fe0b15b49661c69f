# A variable that was added during an append left two lengths of time

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

Both jobs returned, and xarray could no longer open the store. A write looked only at the arrays that it had touched.

## Fix

Under the claim, a write that adds or lengthens arrays lists its group again, and compares lengths by dimension with what others have added or lengthened meanwhile.
Jobs that only lengthen different variables may still run ahead of each other. It costs one listing, and a write that adds an array reads each neighbour's metadata.

## Tests

`tests/io/formats/cases_additions.py`: `a_store_opens_after_a_variable_is_added_during_an_append`, `a_variable_with_no_coordinate_is_not_added_too_short`.
