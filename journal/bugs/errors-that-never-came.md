# A `try` does not see an error in the data, and a scalar wraps when it is stored

Kind: wrong. State: fixed.

Found by the outside check of 212931b.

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
read first, also for `flat`, `initial=`, a list with a dtype, and an assignment to a NumPy array. `maximum.at` and `minimum.at` refuse a value that would wrap. `cond` is NumPy's own.

A context manager counts too: a generator by the handlers around its `yield`, and a class if its `__exit__` may return a value. The object
itself is looked at, so it may have come as an argument or be on an `ExitStack`. One that cannot be found is taken to catch everything.

A handler around the opening of the mesh counts like any other, unless it takes every error only to raise it again, to exit, or to call
`sys.excepthook`, and has no `return`, `continue` or `break`. The script then takes no other branch than it would with no handler. Keeping each result's verdict until the mesh closed was
weighed: it would spare the wait, but a verdict on a file would keep its other operands in memory for the rest of the job.

The search empties a frame's copy of its variables. At a breakpoint of a debugger whose tracer is an object, that unbound them all. A frame with any tracer is now left alone.

Waiting early gave `unsigned **= signed` a `ValueError` for a negative exponent, where NumPy refuses the types first. The long form of the operators' test found it, and later the same for a scalar exponent of booleans (`test_a_power_that_cannot_be_stored_is_refused_before_its_exponent_is`).
The random programs found that a dry run opened inside a handler counted other bytes than a real mesh opened outside it. Both now wait alike.

## Cost

Under such a handler, a call takes a round trip and does its work twice, as `cholesky` of over 64 MiB always does. That includes a whole job inside an `except Exception` that carries on, which at first did not wait. Every call that can meet such an error walks the stack,
and parses a file once for each line that is inside a `try` or `with`.
A scalar that does not fit is refused also through a mask, a list of places or `copyto`, where NumPy would wrap it.

## Tests

tests/api/test_catching.py. tests/api/cases_values.py: `cholesky_tells_whether_a_matrix_is_positive_definite`,
`inv_tells_whether_a_batch_has_a_singular_matrix`.
tests/api/adapters/cases_adapters.py: `storing_a_scalar_that_does_not_fit_raises`.
tests/api/test_hard_values.py: `test_one_singular_matrix_raises_at_the_call`,
`test_a_scalar_that_does_not_fit_leaves_the_array_as_it_was`, `test_a_scalar_that_does_not_fit_raises_wherever_numpy_stores_it`.
Also in cases_values.py: `handler_for_everything_around_the_opening_of_the_mesh_sees_an_unread_error`.
