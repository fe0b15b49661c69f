# Dividing by a masked array with nothing masked gives infinities

Kind: wrong. State: open.

Found by a model tester who wrote none of the library.

## How it shows, and why

P1 and P154: NumPy's answer, and what would lose a mask in silence raises.

Plain use: netCDF4 gives a masked array for every variable, even with nothing masked. NumPy's
`x / depth` then masks where `depth` is zero, and its mean is finite. Ours is `inf`, with no
error. A refusal passes too.

Cause: `unmasked` in api/wrappers.py refuses only if `np.ma.is_masked`, and otherwise takes the
operand for a plain array. The control has no zero.

## What has been tried

No fix is in the library.

## Tests

`tests/api/cases_numpys_ways.py`: `dividing_by_a_masked_array_with_nothing_masked_gives_infinities`.
