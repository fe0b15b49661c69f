# A timestamp's time zone is dropped in a comparison

Kind: wrong. State: open.

Found by a tester of the mends to comparisons.

## How it showed

An array of dates on a mesh equalled `pd.Timestamp("2000-01-01T01", tz="Europe/Oslo")` where it held midnight. With NumPy's array, `==` is False everywhere and `<` raises `TypeError`,
since pandas does not guess the zone of dates that have none. Ours are taken to be in UTC. 212931b does the same.

## Cause

`as_numpys` in `api/time_array.py` calls the timestamp's `to_numpy`, which gives the time in UTC with no zone.

## Fix

None has been tried. *A fix is left to try:* refuse a date that has a `tzinfo`.

## Tests

Expected to fail, in `tests/api/cases_values.py`: `dates_do_not_equal_a_timestamp_that_has_a_time_zone`.
