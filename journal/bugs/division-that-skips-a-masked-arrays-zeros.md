# A division that skips a masked array's zeros is refused

Kind: promise. State: fixed.

Found by a model's review of [the fix for masked divisors](dividing-by-a-masked-array-with-nothing-masked-gives-infinities.md).

## How it shows, and why

`np.divide(x, depth, where=nonzero)`, with a masked array and no `out`, raises `TypeError`. 444eece gave the right quotients at the chosen places, and zeros at the others.

## What was weighed

The plain fix is to check only the chosen places. But NumPy masks a zero divisor even where it is not chosen: for ones over `[2, 0, 2]` its mean is 0.5, and ours would be 1/3, with no error.

## Fix

The result now [carries its mask](product-with-a-masked-array-is-plain.md).

## Tests

`tests/api/cases_numpys_ways.py`: `a_division_that_skips_a_masked_arrays_zeros_is_refused`.

## Since then

Masks are no longer tracked: [a masked array is refused as an operand](../masks.md), so this cannot arise. The tests of what was tracked have gone, and `tests/api/test_masked.py` holds the refusal.
