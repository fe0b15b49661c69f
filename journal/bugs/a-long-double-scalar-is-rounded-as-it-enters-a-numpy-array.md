# A long double scalar is rounded as it enters a numpy array

Kind: wrong. State: open.

Found by a model tester who wrote none of the library.

## How it shows, and why

P12: movement is NumPy's, bit for bit.

Rare: `totals[k] = x.sum(dtype=np.longdouble)`, as in a check of conservation, or
`np.array([total])`. The result is a long double that has been rounded to a double.

Cause: NumPy stores a foreign scalar through `__float__` (api/array.py). The control reads it
with `to_numpy()`.

## What has been tried

No fix is in the library.

## Tests

`tests/api/cases_numpys_ways.py`: `a_long_double_scalar_is_rounded_as_it_enters_a_numpy_array`.
