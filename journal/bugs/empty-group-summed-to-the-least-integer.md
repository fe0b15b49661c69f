# An empty group of integers summed to -9223372036854775808

Kind: wrong. State: fixed.

Found by a model, as a lead.

## How it showed

`counts.groupby_bins("z", edges).sum(fill_value=0)` gave that for an empty bin. Dask gives 0.

## Cause

We ask flox 0.11.2 what an empty group of NumPy's gets. With a `min_count` of 0, it ignores the fill, and leaves its stand-in for NaN.

## Fix

A sum of integers gives an empty group the fill that was asked for.

## Cost

We differ there from flox on NumPy's arrays. With no fill, a direct call of flox still gets flox's stand-in, as it does for NumPy's.

## Tests

In `tests/api/cases_beside_other_packages.py`: `an_empty_group_of_integers_sums_to_its_fill_value`.
