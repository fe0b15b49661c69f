# pandas misreads a list of our scalars

Kind: wrong. State: open.

Found by the reader who wrote [this review](reading-moved-graphs-and-pandas.md).

## How it showed

`series.isin([x.max()])` and `series.isin(list(x))` miss members, with no error. `table.index[list(mask)]` takes the list for the positions 0 and 1. 212931b does the same.
`isin` also finds nothing in an array of two dimensions, where it raises for NumPy's, and `series.array.isin(x)` finds no dates.

## Cause

Our scalars are arrays, and cannot be hashed. pandas's table hides that error. [The fix for a whole array](bug-pandas-isin-misses-members.md) does not reach a list that the script has made.

## What was tried

We traced what `isin` asks of an unknown object in its list, to find a place to refuse or convert. It asks only for `__class__`, and for nothing if a number comes first.
Two more ways were weighed and not built. A `__hash__` would make every array count as `Hashable`, and each match would wait for the workers. A patch to pandas would have to be on in scripts that never use xarray.

## What to do

Call `.item()` on each scalar, or `to_numpy()` on the array.

## Tests

`tests/api/cases_values.py`: `pandas_finds_every_member_of_a_list_of_our_scalars`, which is expected to fail.
