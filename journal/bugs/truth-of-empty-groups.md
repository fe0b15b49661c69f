# With flox, `all` of an empty group was false

Kind: wrong. State: fixed.

Found by the author of [an earlier fix](any-and-all-of-gaps.md), who left it.

## How it showed

With no `min_count`, `flox.groupby_reduce(x, by, func="all", expected_groups=...)` gave False for a group with no members, and `any` and `all` gave it
`fill_value` if there was one. For NumPy's and Dask's arrays, flox with numbagg gives True for `all` and False for `any`, whatever the fill.
xarray's own group-bys pass `min_count=1` if a group is empty, so they were right.

## Cause

We took an empty group's result from flox's plain engine, and its engines disagree.

## Fix

If a group may be empty, the driver asks the caller's engine.

To find siblings, 27 statistics, 13 dtypes, three fills and three values of `min_count` were compared with flox, on groups that were empty, single, all NaN and partly NaN.
So were 22 calls through xarray's `groupby`, `resample` and `groupby_bins`, in six dtypes. What still differs is left on purpose:

| Call | flox's default engine | Ours | Why it stays |
|---|---|---|---|
| `std` of long doubles, in a group with an infinity | 0 or infinity | NaN | NumPy's, and xarray's without flox. This is [the case that was not traced](../readings/formulas-and-loops.md), as far as we can reproduce it |
| `var` with `ddof` equal to the count | Infinity | NaN | xarray's without flox |
| `nanfirst` and `nanlast` of an empty group of integers, with a fill of NaN | Arbitrary numbers | NaN | Dask's |
| `nanfirst`, `nansum` and their like of durations with NaT | NaT counts as a number | It mostly does not | flox's plain engine's |

## Tests

`tests/compat/test_flox.py`: `test_an_empty_group_is_as_true_as_the_callers_engine_has_it`.
