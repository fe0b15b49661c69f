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

An object that logged all that NumPy 2.4 asked of it showed that `totals[0] = x` calls `__float__` and nothing else, just as `float(x)` does.
To return a long double from there raises, and to pose as one by `__class__` changes nothing. So no object but NumPy's own can deliver the bits.

`__float__` could raise whenever it would round. That would stop `float(x.sum(dtype=np.longdouble))`, which is right today and far more usual, so it was not done.
The two could be told apart only by reading the caller's bytecode.

## Tests

`tests/api/cases_numpys_ways.py`: `a_long_double_scalar_is_rounded_as_it_enters_a_numpy_array`.
