# A subclass of an interpolator converted its points twice

Kind: wrong. State: fixed.

Found by a model tester.

## How it showed

One that takes logarithms and calls `super()` gave the values at log(log(p)).

## Cause

The base class's method had the workers call the object.

## Fix

They call the method of SciPy's class.

## Cost

None.

## Tests

`a_subclass_of_an_interpolator_converts_its_points_twice`.
