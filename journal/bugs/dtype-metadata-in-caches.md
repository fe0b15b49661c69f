# One variable was written with another's enumeration

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed

Cloud types were written as sea, land and ice.

## Cause

Dtypes that differ only in their metadata are equal, so every cache of plans gave back the first.

## Fix

Plans and values have dtypes with no metadata. The array itself has it, which is where xarray's and h5py's writers look.

At first a slice or a copy lost it, which was worse than 444eece. `api/dtype_metadata.py` now passes it on through the operations that only select or move elements.
To pass it to every result of the same dtype would give it to indices too. Arithmetic and reductions drop it, though NumPy keeps it for some.

## Tests

`an_enumerated_variable_is_written_with_its_own_names`, `plain_array_gets_the_enum_of_an_earlier_one` and `tests/api/test_odd_bytes.py`.
