# A forked child could hang on a lock that another thread had held

Kind: hang. State: fixed.

Found by a developer who settled [these suspects](../suspects-store.md).

## How it showed

A child that was forked while another thread made a layout, or looked into a NetCDF file, hung when it did the same.

## Cause

The two locks were not reset after a fork.

## Fix

Each is made anew in the child.

## Cost

None.

## Tests

`tests/test_forks.py`: `test_a_lock_is_free_in_the_child`.
