# Times behaved unlike NumPy's beside xarray and pandas

Kind: wrong. State: fixed.

Found by a model tester.

## How it showed

The mean of 3 and 4 days was 3, and `NaT // pd.Timedelta("1D")` was 0.

## Cause

xarray converts only NumPy's times to pandas's units. NumPy leaves that division to pandas, and we gave it to NumPy.

## Fix

A patch converts ours to whatever xarray gives an empty array of NumPy's. The quotient is floats with NaN if any duration is missing.

Ten operators were compared, with five of pandas's scalars. The only other difference in values is a remainder by a zero duration, which is NumPy's NaT here, and the dividend in pandas. Comparing durations with `pd.NaT` or a date still raises.

## Cost

One more patch. That division waits to learn its dtype.

## Tests

`durations_in_days_are_truncated_in_xarray`, `a_missing_duration_divided_by_a_pandas_timedelta_is_zero`, `tests/integrations/test_as_numpy_holds_it.py`.
