# A single date equalled none of pandas's

Kind: wrong. State: fixed.

Found by the reader who wrote [this review](../readings/group-bys-and-pandas.md).

## How it showed

`table.time == x.max()` was False everywhere, either way round, and so it was for durations. 212931b does the same.

## Cause

pandas unwraps only NumPy's arrays of no dimensions. It takes any other for an object that cannot be a time, and asks it nothing.

## Fix

For `==` and `!=` alone, a single time has a higher `__pandas_priority__`. pandas then leaves the comparison to us, and we hand it NumPy's scalar. `<` and its like still raise.

## Cost

None.

## Tests

`tests/api/cases_values.py`: `a_single_time_equals_the_same_one_in_pandas`.
