# pandas's `isin` missed most members of an array

Kind: wrong. State: fixed.

Found by the reader who wrote [this review](../readings/group-bys-and-pandas.md).

## How it showed

`series.isin(x)` found 2 of 20 members, with no error, whatever the dtype. 212931b does the same.

## Cause

pandas makes a list of any array that is not NumPy's, and so had our scalars, which cannot be hashed. Its table hides that error, and finds such a member only by chance.

## Fix

When pandas iterates over an array of one dimension, it is given NumPy's scalars. A `DataArray` gives scalars of its own, which pandas misses with NumPy's data too.

## Cost

That reads the array, within the limit on implicit conversion.

## Tests

`tests/api/cases_values.py`: `pandas_finds_every_member_of_an_array`.
