# A grouped `any` of NaN differs from flox's

Kind: wrong. State: open.

Found by two testers, of the core and of files and connectors.

## How it shows

With flox installed, `x.groupby("time.month").any()` of 0 and NaN is False for NumPy's and Dask's arrays, and True for ours. Without flox it is True for all three, as `np.any` is. 212931b does the same.

## Cause

`for_flox` gives `any` to our own reduction by groups, which has NumPy's truth of NaN.

## What a fix needs

None was tried. xarray itself has two answers, and to follow flox's would make ours depend on whether flox is installed.

## Tests

Expected to fail, in `tests/api/cases_values.py`: `a_grouped_any_treats_gaps_as_flox_does`.
