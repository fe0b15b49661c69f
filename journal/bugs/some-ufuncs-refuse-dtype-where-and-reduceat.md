# Some ufuncs refuse dtype where and reduceat

Kind: promise. State: open.

Found by a model tester who wrote none of the library.

## How it shows, and why

P151: every ufunc works with `out=`, `where=`, `dtype=`, `reduce` and `reduceat`.

Plain use: `np.matmul(a, b, dtype=...)` to widen a product, and `np.fmax.reduceat` for maxima
of stretches with gaps. Each raises `TypeError`, and the latter says that it is not associative.

Cause: in api/ufuncs.py, `_call` passes the options to products that take none, and `_reduce`
and `_reduceat` know only the six monoids. The control uses NumPy's array.

## What has been tried

No fix is in the library.

## Tests

`tests/api/cases_numpys_ways.py`: `some_ufuncs_refuse_dtype_where_and_reduceat`.
