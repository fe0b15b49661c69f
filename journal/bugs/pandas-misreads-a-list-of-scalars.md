# pandas misreads a list of our scalars

Kind: wrong. State: fixed.

Found by the reader who wrote [this review](../readings/moved-graphs-and-pandas.md).

## How it showed

`series.isin([x.max()])` and `series.isin(list(x))` miss members, with no error. `table.index[list(mask)]` takes the list for the positions 0 and 1. 212931b does the same.
`isin` also finds nothing in an array of two dimensions, where it raises for NumPy's, and `series.array.isin(x)` finds no dates. `series.replace([x.max()], 0)` can replace nothing.

## Cause

Our scalars are arrays, and cannot be hashed. pandas's table hides that error. [The fix for a whole array](pandas-isin-misses-members.md) does not reach a list that the script has made.

## A hash was built, and left out

It gave each scalar the hash of its NumPy value, and raised for any other array. We compared 10,082 expressions of pandas and xarray with what they give for NumPy's data.
It mended 494 that differed. But 7 that had been right broke: every array counted as `Hashable`, so xarray's `polyfit` took `w=x` for a name, and `drop_duplicates` kept a NaN twice.
And 364 that had raised now differed with no error. For example, `series.get(x)` gave None, and `table.loc[x] = 0` added a row. `isin` still missed NaT, and dates with nanoseconds.

## Fix

As a mesh opens, four of pandas's functions are wrapped, or will be when it is imported. `isin` and `replace` are given NumPy's arrays and scalars in place of ours, and a list of our truth values counts as a mask.
Of the same expressions, 537 that differed and 162 that raised now agree with NumPy's, and none became worse. No `isin` among them gives a wrong answer.
Most of the 345 that still differ hold our scalars where NumPy's would be, and [such a column hides its gaps](pandas-misses-gaps-among-scalars.md).

The import hook now notices when another hook asks it again. The one by which a shipped function imports does so, and the two would have asked each other without end.

## Cost

These are three more patches, and the first that go on in a script which uses neither xarray nor `enable()`. They only convert arguments, so they give no warning for another version of pandas. Only 3.1.2 was tried.
Every `isin` looks at the types in a list or a column of objects. For a million strings held as objects it took 61 ms against 25, for a list of a million numbers 154 against 141, and for ten rows 58 microseconds against 50.
Each of our scalars is waited for, so a dry run meets a read there.

## Tests

`tests/api/cases_values.py`: `pandas_finds_every_member_of_a_list_of_our_scalars`, `pandas_replaces_every_member_of_a_list_of_our_scalars` and `pandas_does_not_take_a_list_of_our_truth_values_for_positions`.
`tests/compat/test_neighbours.py`: `test_pandas_may_be_imported_after_the_mesh_and_beside_another_hook`.
