# A timestamp's time zone is dropped in a comparison

Kind: wrong. State: fixed.

Found by a tester of the mends to comparisons.

## How it showed

An array of dates on a mesh equalled `pd.Timestamp("2000-01-01T01", tz="Europe/Oslo")` where it held midnight. With NumPy's array, `==` is False everywhere and `<` raises `TypeError`,
since pandas does not guess the zone of dates that have none. Ours are taken to be in UTC. 212931b does the same.

## Cause

`as_numpys` in `api/time_array.py` calls the timestamp's `to_numpy`, which gives the time in UTC with no zone.

## Fix

`as_numpys` refuses a date that has a zone, and `==` and `!=` find it equal to none, as NumPy does. Assignment and `full` store it in UTC, as NumPy does too.

## Cost

`where`, `isin` and `==` with a list of such dates now raise. NumPy makes an array of objects for those, which a mesh cannot hold.

## Tests

`dates_do_not_equal_a_timestamp_that_has_a_time_zone` in `tests/api/cases_values.py`, and `test_a_date_with_a_time_zone_equals_none_without_and_has_no_order_among_them` in `tests/api/test_comparing_with_others.py`.
