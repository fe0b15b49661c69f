# One variable was written with another's enumeration

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed

Cloud types were written as sea, land and ice.

## Cause

Dtypes that differ only in their metadata are equal, so every cache of plans gave back the first.

## Fix

Plans and values have dtypes with no metadata. Only the array that `asarray` or `astype` returns has it, which is where xarray's and h5py's writers look. So a slice, or `to_numpy()`, has none.

## Tests

`an_enumerated_variable_is_written_with_its_own_names`, `plain_array_gets_the_enum_of_an_earlier_one` and `tests/api/test_odd_bytes.py`.
