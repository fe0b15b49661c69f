# A cubic `interp` beside land depended on the placement

Kind: wrong. State: fixed.

Found by a model tester.

## How it showed

11% of the result was NaN with time split, and all of it with latitude split.

## Cause

In SciPy's `interp1d` one NaN spoils every line, and so whichever block a worker had.

## Fix

A trial tells whether the method spreads a NaN. If so the lines are interpolated without their gaps, and the chunks that were asked for, or else the whole array, are spoilt afterwards.

## Cost

One more pass over the data.

## Tests

`cubic_interp_beside_land_depends_on_the_placement`, `tests/integrations/test_as_numpy_holds_it.py`.
