# A filter that turns warnings into errors stops no overflow

Kind: wrong. State: partly fixed.

Found by the study of the known bugs.

## How it showed, and why

Under `-W error`, NumPy stops a script at an overflow. Workers gave no such warnings, so the script went on with infinity.

## Fix

Under such a filter, `api/float_warnings.py` checks operators, ufuncs and `astype` for every floating-point error, and sums, products, moments, matrix products and FFTs of one dimension for overflow. [The design's entry](../warnings-as-errors.md) has the options and the cost.

## What is left

Longer functions such as `np.polyval`, reductions over windows or by group, assignments and `ufunc.at` are not checked, and nor are the warnings of empty slices.
To check every step inside a function would stop sound scripts, since ours compute elements that they discard. Each needs a check of its own, compared with NumPy's.

## Tests

`tests/api/test_float_warnings.py`, and `overflow_stops_a_script_that_turns_warnings_into_errors` in `tests/shipping/cases_left_open.py`. Beside that, `overflow_within_a_longer_function_stops_such_a_script_too` still fails.
