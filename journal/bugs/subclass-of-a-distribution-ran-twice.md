# A subclass of a distribution converted its points twice

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed

A `cdf` that subtracted 273.15 and called `super().cdf` gave zeros, after `sk.compat.enable()`.

## Cause

The patch on SciPy's base class sent the workers the method of that name, which was the subclass's.

## Fix

If the object's method is not the one that was patched, the base class's is sent by its own name.

## Tests

`a_subclass_of_a_distribution_converts_its_points_once`.
