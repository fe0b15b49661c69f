# Small differences from NumPy and xarray

Kind: wrong. State: fixed.

Found by the outside check of 212931b.

## How it showed

`round` of a scalar had another digit. `einsum` and `polyfit` gave infinities for NaN. A complex NaN lost its
other part in `median` and `unique`. `beta` and `dirichlet` of tiny parameters were NaN, and `beta(1e-3, 5)`
had no subnormal values. `interp` of `float32` stayed `float32`. The masks of dates, of durations and of `gradient`'s spacing were dropped, and are now refused as others are.

## Cause

Each had its own: Python's rule of rounding; a sum taken before a product; a new NaN; logarithms that
overflowed; and the dtype that xarray states but does not deliver.

## Fix

NumPy's scalar rounds. An `einsum` that summed early counts its infinite terms if its result has an infinity.
NaNs are taken from the data. The logarithms are scaled. SciPy is tried on a few points for its dtype.

Three suspects were not bugs. `zipf(1.05)` follows the exact distribution, cut off at the largest integer. A
rolling `median` of `float32` has NumPy's dtype, where xarray with bottleneck widens it. `std` of singles near
1e20 overflows in NumPy too, and is finite only with bottleneck.

## Cost

An `einsum` of floats that sums before its last product waits for its result, unless `optimize` is given.
`interp` of `float32` mostly takes twice the room, as xarray's does.

## Tests

tests/api/cases_values.py: those under "Small differences". tests/api/adapters/cases_adapters.py:
`unique_gives_numpys_index_of_a_complex_nan`. tests/api/test_hard_values.py and
tests/api/adapters/test_as_without_us.py: the tests on `einsum`, complex NaNs, extreme parameters and
`interp`.
