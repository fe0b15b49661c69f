# `power` raised for exponents that `where` left out

Kind: promise. State: open.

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

## Still failing

`power_raises_for_exponents_that_where_leaves_out`. What is said above of a fix for these is not in the library; see [the work that is kept aside](../work-kept-aside.md).
