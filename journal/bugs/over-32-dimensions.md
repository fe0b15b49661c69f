# Arithmetic raised with over 32 dimensions

Kind: promise. State: fixed.

Found by a model tester.

## How it showed

`x + x` raised `RuntimeError`.

## Cause

`np.broadcast_shapes` has that limit.

## Fix

Arithmetic, broadcasting and `out=` take longer shapes in two parts. Index arrays and gufuncs still have the limit.

## Cost

None.

## Tests

`arithmetic_raises_with_over_32_dimensions`, `tests/api/functions/test_installed_numpy.py`.
