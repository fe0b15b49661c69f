# `svd` or `pinv` of a matrix with an infinity never ends

Kind: hang. State: fixed.

Found by a developer who settled [these suspects](../suspects-values.md).

## How it showed

NumPy's `svd` of a 4 by 4 matrix that has one infinity does not return, and so a worker that called it did not.

## Cause

LAPACK's iteration does not end on such a matrix.

## Fix

The factors of such a matrix are NaN, as NumPy's singular values are. The rest of its batch is factorised as usual.

## Cost

One more pass over each matrix. Not timed.

## Tests

tests/api/test_hard_values.py: `test_a_matrix_with_an_infinity_does_not_hang_its_worker`.
