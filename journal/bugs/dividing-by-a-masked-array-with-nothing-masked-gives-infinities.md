# Dividing by a masked array with nothing masked gives infinities

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

P1 and P154: NumPy's answer, and what would lose a mask in silence raises.

Plain use: netCDF4 gives a masked array for every variable, even with nothing masked. NumPy's
`x / depth` then masks where `depth` is zero, and its mean is finite. Ours is `inf`, with no
error. A refusal passes too.

Cause: `unmasked` in api/wrappers.py refuses only if `np.ma.is_masked`, and otherwise takes the
operand for a plain array. The control has no zero.

## Fix

`api/masked.py` raises where NumPy would mask some of the result: for a zero divisor of the four divisions, and for any result of `/`, `//` or `**` that is not finite.
To refuse every masked array would have been simpler, but would stop `x * area` with an area from netCDF4, which is right today.

Any other result is a plain array, where NumPy's is a masked one with nothing masked. So a later step, such as the logarithm of its zeros, gives what it gives for a plain array.

## Cost

Such a division or power waits for the workers.

## Tests

`tests/api/cases_numpys_ways.py`: `dividing_by_a_masked_array_with_nothing_masked_gives_infinities`. The siblings are in `tests/api/test_numpys_ways.py`.
