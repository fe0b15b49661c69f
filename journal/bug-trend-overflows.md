# A trend through values near the largest float is NaN

Kind: wrong. State: open.

## How it showed

xarray's `polyfit` of degree 1 through 5,000 values near 1e305, along a split dimension, gave NaN. NumPy's line is finite.
At 1e300 the two agree. So do they at 1e305 along a whole dimension, and in `np.polyfit`.

## Cause

The line comes from each series' sums of values and of values times steps, in one pass. Those overflow, where LAPACK first rescales.
The result is then not finite, so it cannot pass for a trend.

## Fix

None is in the code. A fixed scale only moves the trouble to values near 1e-305, whose products would lose digits unseen. A scale for each series needs a pass of its own,
and taking the sums at two scales doubles the maps that every trend holds and sends. Those were weighed, and not written.

## Cost

None.

## Tests

tests/api/cases_values.py: `a_trend_through_values_near_the_largest_float_is_finite`.
