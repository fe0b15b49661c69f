# pandas's warnings can name our wrapper in place of the script

Kind: promise. State: open.

Found by the reader who wrote [this review](../readings/wrappers-of-pandas.md).

## How it showed

Once a mesh has opened, `pd.Series(["1d"]).map(pd.Timedelta)` no longer shows that `d` is deprecated. Other warnings are shown, but with a line of `pandas_lists.py`. None of our arrays need be involved. e7555b1 names the script.

## Cause

pandas blames the first frame that is not its own. Inside a wrapped function that is our wrapper's, and Python shows a deprecation only if the script is blamed. A warning under a function of the user's is not affected.

## Why it was left

No value changes, whereas without the wrappers [`map` hides gaps](pandas-misses-gaps-among-scalars.md). A wrapper must be on the stack to see the result.

## Tests

`tests/api/cases_values.py`: `a_warning_inside_the_map_of_pandas_names_the_script`, which is expected to fail.
