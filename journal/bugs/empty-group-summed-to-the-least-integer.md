# An empty group of integers summed to -9223372036854775808

Kind: wrong. State: fixed.

Found by a model, as a lead. A model tester of the first fix found its siblings.

## How it showed

`counts.groupby_bins("z", edges).sum(fill_value=0)` gave that for an empty bin. Dask gives 0.
So did `prod(skipna=True)`, and `resample().first()` and `last()`, which gave 0 for narrower integers. Dask, and xarray without flox, give NaN for those two.

## Cause

We ask flox 0.11.2 what an empty group of NumPy's gets. With a `min_count` of 0, it ignores the fill, and leaves its stand-in for NaN.
For `first` and `last` it casts its NaN back to integers.

## Fix

A sum of numbers, or a product that skips gaps, gives an empty group the fill that was asked for, which is NaN by xarray's default.
If a group may be empty, xarray's `first` and `last` of integers are floats. The first fix had only `sum`, without `skipna`.

## Cost

We differ there from flox on NumPy's arrays. With no fill, a direct call of flox still gets flox's stand-in, as it does for NumPy's.
A sum of durations also still has NumPy's NaT in place of the fill. A plain `prod` keeps NumPy's 1, and `first` of truth values keeps the True that flox gives NumPy's and Dask's alike.

## Tests

In `tests/api/cases_beside_other_packages.py`: `an_empty_group_of_integers_sums_to_its_fill_value` and `first_of_an_empty_day_of_integers_is_a_gap`.
