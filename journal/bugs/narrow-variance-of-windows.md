# A variance of windows with `dtype="f4"` lost the differences

Kind: wrong. State: fixed.

Found by a model developer, who followed a lead.

## How it showed

Doubles near 1e8 had a variance of 0 over each sliding window, where NumPy has 1.5e-7.

## Cause

The elements were cast to `dtype` before their mean was taken from them.

## Fix

Windows are worked on in the wider of the two dtypes, and only the result is cast. That covers `std`, `nanvar`, `nanstd` and `nanmean`.

## Cost

Such a call works in doubles.

## Tests

`test_a_narrow_variance_of_windows_keeps_their_differences` in `tests/api/test_numpys_ways.py`.
