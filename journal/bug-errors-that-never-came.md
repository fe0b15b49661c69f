# A `try` does not see an error in the data, and a scalar wraps when it is stored

Kind: wrong. State: partly fixed.

## How it showed

A `try` around `cholesky` said that minus the identity is positive definite, and one around `inv` of a batch that it was regular.
So it went with `svd` of a NaN, `nanargmax`, `average` and an index on the mesh. A count of 200,000 was stored in
`int16` as 3,392. `np.maximum.at` gave another answer than NumPy's if a value overflowed. `cond(x, 1)` of a singular matrix raised.

## Cause

Errors in the data were raised only by a read, and our scalars were cast as arrays are.

## Fix

A call waits for its error if the script is ready to catch it, which `api/catching.py` tells from the source of the callers. The result is
first made and thrown away, so that a batch of any size is streamed. Where no handler expects the error, it ends the script at
the next read, and no value comes of it. To wait at every call would read each archive twice, and scripts catch the error around a read.

`cholesky` waits in any case, and so do `inv` and `solve` of one matrix, or on another thread than the main one. A scalar that may not fit a signed integer is
read first. `maximum.at` and `minimum.at` refuse a value that would wrap. `cond` is NumPy's own.

A context manager of the user's own counts too: a generator by the handlers around its `yield`, and a class if its `__exit__` may return a value.

A handler for every `Exception` counts unless the mesh was opened inside it. It then mostly guards a whole program, which would wait at each
index, so it counts only in the function that makes the call, and for `inv` and `solve`. It still sees the error at a read.
So does a handler that the source does not lead to, such as a manager that was given to an `ExitStack` or as an argument.

## Cost

Under such a handler, a call takes a round trip and does its work twice, as `cholesky` of over 64 MiB always does. Every call that can meet such an error walks the stack,
and parses a file once for each line that is inside a `try` or `with`.

## Tests

tests/api/test_catching.py. tests/api/cases_values.py: `cholesky_tells_whether_a_matrix_is_positive_definite`,
`inv_tells_whether_a_batch_has_a_singular_matrix`.
tests/api/adapters/cases_adapters.py: `storing_a_scalar_that_does_not_fit_raises`.
tests/api/test_hard_values.py: `test_one_singular_matrix_raises_at_the_call`,
`test_a_scalar_that_does_not_fit_leaves_the_array_as_it_was`.
Expected to fail, in cases_values.py: `handler_for_everything_around_the_opening_of_the_mesh_sees_an_unread_error`.
