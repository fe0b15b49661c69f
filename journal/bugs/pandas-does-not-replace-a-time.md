# pandas does not replace a single time of ours

Kind: wrong. State: fixed.

Found by the reader who wrote [this review](../readings/wrappers-of-pandas.md).

## How it showed

`dates.replace(t.max(), pd.NaT)` gives the column back unchanged, with no error. So it does for durations, and for a table. Numbers raise. 212931b does the same.
A column made of our own times used to hold objects, and raised. [It now holds times](pandas-misses-gaps-among-scalars.md), so it has this bug too.

## Cause

pandas concludes from our scalar's type that the column cannot hold it. [The wrapper](pandas-misreads-a-list-of-scalars.md) covers `replace` only when it is given lists or a dict.

## Fix

`BaseBlockManager.replace` is wrapped too. All of 112 calls with one scalar then agreed with NumPy's.
The first wrapper made a list of any scalar that seemed iterable, so `replace` raised for a quantity of Pint's. It now asks pandas what is like a list.

## Cost

A ninth function of pandas's is wrapped.

## Tests

`tests/api/cases_values.py`: `pandas_replaces_a_single_time_of_ours` and `pandas_replaces_with_a_scalar_that_only_seems_iterable`.
