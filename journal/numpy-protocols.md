# NumPy's functions by name, and users' functions by value

**Problem.** Analysts call `np.foo(x)` with NumPy's argument names and order, which are not the standard's:
`np.sum(a, axis, dtype, out)` against `sum(x, /, axis, dtype)`. A wrong guess here is a silent wrong answer.

**Options.** A hand-kept table of wrappers, which would lag the namespace; passing arguments straight on, which
takes `out` for `keepdims`; or binding them to NumPy's own signature and passing them on by name. The last was
built. A new function in `sk` is then NumPy's too, with no more work. An argument that we lack raises, unless a
short list says that it cannot matter. One that is left out takes our default, so a test compares every
default with NumPy's.

**Users' functions** are pickled at the call and unpickled inside the kernel. Steps are otherwise pickled when
their batch is sent and unpickled before it runs, and an error at either place fails the mesh: a function
that holds a lock, or whose module only the driver has, would have cost every array. It also means that
changing a variable after the call cannot change the result.

**What comparing with NumPy found.** Nine shapes by seven dtypes, through about 130 calls, showed that `convolve` by
zero padding turns a NaN in the kernel into NaN at ends where NumPy has numbers; it now raises. Random programs
showed that `nanmax`, ending in `where`, gave an array where NumPy gives a scalar, so a later write showed
through an alias. Reading NumPy's rules for masks had missed that a dimension of length 0 matches any; the
standard's suite found it only at 100 examples a test, not at 20.
