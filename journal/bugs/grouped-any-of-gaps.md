# A grouped `any` of NaN differs from flox's

Kind: wrong. State: fixed.

Found by two testers, of the core and of files and connectors.

## How it shows

With flox installed, `x.groupby("time.month").any()` of 0 and NaN is False for NumPy's and Dask's arrays, and True for ours. Without flox it is True for all three, as `np.any` is. 212931b does the same.

## Cause

`for_flox` gives `any` to our own reduction by groups, which has NumPy's truth of NaN.

## What a fix needs

None was tried. xarray itself has two answers, and to follow flox's would make ours depend on whether flox is installed.

## Fix

It is not flox that differs, but its `numbagg` engine, which is the default where that is installed. So masking NaN always would be wrong for the other two engines.
The driver asks flox once, with the caller's engine, what `any` of one NaN is, and masks NaN only if that is False.

## Tests

`tests/compat/test_flox.py`: `test_a_gap_is_as_true_as_the_callers_engine_has_it`. Beside it is the lead on a grouped `prod` that overflows, which seven dtypes did not bear out.
