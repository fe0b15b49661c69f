# `power` raised for exponents that `where` left out

Kind: promise. State: fixed.

Found by a model tester.

## How it showed

`np.power(a, b, where=b > 0)` of integers raised at the read.

## Cause

Every element is computed, and the mask is applied afterwards.

## Fix

Exponents that are left out become zero first. Another package's ufunc that raises for such an element still does.

## Cost

None.

## Tests

`power_raises_for_exponents_that_where_leaves_out`, `tests/api/functions/test_installed_numpy.py`.
