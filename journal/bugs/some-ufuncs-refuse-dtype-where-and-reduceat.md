# Some ufuncs refuse dtype where and reduceat

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

P151: every ufunc works with `out=`, `where=`, `dtype=`, `reduce` and `reduceat`.

Plain use: `np.matmul(a, b, dtype=...)` to widen a product, and `np.fmax.reduceat` for maxima
of stretches with gaps. Each raises `TypeError`, and the latter says that it is not associative.

Cause: in api/ufuncs.py, `_call` passes the options to products that take none, and `_reduce`
and `_reduceat` know only the six monoids. The control uses NumPy's array.

## Fix

The four products cast their operands to the dtype that NumPy chooses. With no monoid, NumPy's own `reduce` or `reduceat` is given whole lines.
`power` and `arctan2` still refuse `reduceat`, and for floats `where` and `initial`, as NumPy's vector loops reduce them wrongly. The products take no `axes`.

## Cost

None.

## Tests

`tests/api/cases_numpys_ways.py`: `some_ufuncs_refuse_dtype_where_and_reduceat`. The siblings are in `tests/api/test_numpys_ways.py`.
