# `np.array_equal` of two large DataArrays was False

Kind: wrong. State: fixed.

Found by a tester of the connectors.

## How it showed

Two equal DataArrays were equal at 61 MiB, and not above 64. 212931b does the same.

## Cause

A DataArray does not pass NumPy's functions on, so NumPy's own code converts it, and answers False for any exception. That swallowed our refusal to gather a large array, and any error in reading one.

## Fix

Such an error is made to leave those two functions, by `net.catching.insist`. Compare `a.data` with `b.data`, or use `a.equals(b)`, to keep the work on the mesh.

## Cost

The call raises, where it gave a wrong answer.

## Tests

`tests/api/test_comparing_with_others.py`: `test_numpy_does_not_take_a_refused_read_for_a_difference`.
