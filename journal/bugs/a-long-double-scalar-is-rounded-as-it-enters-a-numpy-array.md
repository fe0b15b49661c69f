# A long double scalar is rounded as it enters a numpy array

Kind: wrong. State: fixed.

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

`__float__` could raise whenever it would round. That would stop `float(x.sum(dtype=np.longdouble))`, which is right today and far more usual, so at first it was not done.
The two could be told apart only by reading the caller's bytecode.

## Fix

`float` and `complex` raise `TypeError` if they would round. A refusal that names `to_numpy()` and `astype` costs less than a check of conservation that has lost the bits it was written for.

## Cost

`float(x.sum(dtype=np.longdouble))` needs `.astype(float)`.

An `int64` scalar above 2**53 that is stored in a NumPy array of long doubles takes the same road. It is not refused, since `float` of a large count or checksum is ordinary.

## Tests

`tests/api/test_long_doubles.py`.
