# xarray's `equals` said False for an array whose function had raised

Kind: wrong. State: fixed.

Found by a tester of the core.

## How it showed

`equals`, `identical` and `broadcast_equals` answered False, with no error, if a user's function raised `TypeError` or `AttributeError`. 212931b does the same.

## Cause

xarray takes those two errors to mean that the arrays cannot be compared, and ours are computed just then.

## Fix

Within `Variable.equals`, such an error in reading the verdict becomes a `RuntimeError`, with the first as its cause.

## Cost

None.

## Tests

`test_xarray_does_not_take_a_functions_error_for_a_difference` in `tests/api/test_comparing_with_others.py`.
