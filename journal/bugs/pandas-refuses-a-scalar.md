# pandas refuses one of our scalars beside a column that was made of them

Kind: crash. State: fixed.

Found by the reader who wrote [this review](../readings/wrappers-of-pandas.md).

## How it showed

With `column = pd.Series(list(x))`, `column.shift(1, fill_value=x.max())` raises. For times, so do `>`, `between` and setting an element, even in a new column. `searchsorted`, `fillna` and a table's `eq` raise for some dtypes.
Many of these gave the right values in e7555b1, in a column of objects.

## Cause

[Such a column now has a dtype](pandas-misses-gaps-among-scalars.md), and pandas checks the type of a scalar that is used with it.

## Why it was left

Undoing that fix would bring back wrong answers with no error. Of 670 uses of such a column, 233 had differed from NumPy's and now agree or raise, 104 had raised and now agree, and 22 had agreed in dtype too and now raise.

## Tests

`tests/api/cases_values.py`: `a_column_made_of_our_times_can_be_compared_with_one`.

## Fix

Scalars are now [read at each entrance to a table](../pandas-entrances.md). The few calls that still refuse one are in `docs/limits.md`.
