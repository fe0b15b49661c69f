# `cholesky` does not raise, and a scalar wraps when it is stored

Kind: wrong. State: partly fixed.

## How it showed

A `try` around `cholesky` said that minus the identity is positive definite. A count of 200,000 was stored in
`int16` as 3,392. `np.maximum.at` gave another answer than NumPy's if a value overflowed.

## Cause

Errors in the data were raised only by a read, and our scalars were cast as arrays are.

## Fix

`cholesky` waits, and so do `inv` and `solve` of one matrix. A scalar that may not fit a signed integer is
read first. `maximum.at` and `minimum.at` refuse a value that would wrap. `inv` and `solve` of a batch still
raise at the first read, so that they can be streamed.

## Cost

One round trip for each of those calls, and the result of `cholesky` is stored at once.

## Tests

tests/api/cases_values.py: `cholesky_tells_whether_a_matrix_is_positive_definite`.
tests/api/adapters/cases_adapters.py: `storing_a_scalar_that_does_not_fit_raises`.
tests/api/test_hard_values.py: `test_one_singular_matrix_raises_at_the_call`,
`test_a_scalar_that_does_not_fit_leaves_the_array_as_it_was`.
Still open: `inv_tells_whether_a_batch_has_a_singular_matrix`, in tests/api/cases_values.py.
