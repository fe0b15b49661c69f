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

That left later steps unmasked. [Results that carry a mask](product-with-a-masked-array-is-plain.md) have since replaced this check, and the patch below.

A second model tester found two faults in this fix:

- `sk.divide` and its kin passed the check by. They now make it themselves.
- A `DataArray` with NaN could not be divided, though xarray's answer has no mask to lose. A patch to `Variable._binary_op` now gives that answer for floats: NaN wherever the result is not finite.
  It stands aside for xarray 2026.12, which fills the operand first.
  To let every operand's NaN pass would have needed no patch, but NumPy's mean of a bare quotient skips them, and ours would not.

## Cost

Such a division or power waits for the workers.

## Tests

`tests/api/cases_numpys_ways.py`: `dividing_by_a_masked_array_with_nothing_masked_gives_infinities`, `our_own_divide_does_not_drop_the_mask_of_a_division_by_zero` and `a_data_array_with_land_can_be_divided_by_a_variable_of_netcdf4s`. The siblings are in `tests/api/test_numpys_ways.py`.

## Since then

Masks are no longer tracked: [a masked array is refused as an operand](../masks.md), so this cannot arise. The tests of what was tracked have gone, and `tests/api/test_masked.py` holds the refusal.
