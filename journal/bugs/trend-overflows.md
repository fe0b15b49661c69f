# A trend through values near the largest float is NaN

Kind: wrong. State: fixed.

Found by the reader who wrote [this review](../readings/values-again.md).

## How it showed

xarray's `polyfit` of degree 1 through 5,000 values near 1e305, along a split dimension, gave NaN. NumPy's line is finite.
At 1e300 the two agree. So do they at 1e305 along a whole dimension, and in `np.polyfit`.

## Cause

The line comes from each series' sums of values and of values times steps, in one pass. Those overflow, where LAPACK first rescales.
The result is then not finite, so it cannot pass for a trend.

## Fix

The weights of those two sums are scaled by powers of two, which follow from the number of steps, so that neither sum can pass the largest value.
The scales cancel in the mean and in the slope. Thirty fits with gaps, of three dtypes and of values from 1e-200 to 1e200, gave the bits that they gave before.

## Cost

No pass and no map is added. Products of values under about 1e-296 can now be subnormal. Trends through 1e-305 still agree with NumPy's to nine digits,
but one through a few such values in a very long series keeps fewer.

## Tests

tests/api/cases_values.py: `a_trend_through_values_near_the_largest_float_is_finite`.
tests/api/adapters/test_trends.py: `test_values_may_be_near_the_ends_of_the_range_of_floats`.
