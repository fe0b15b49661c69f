# Dates in nanoseconds equal none of pandas's

Kind: wrong. State: fixed.

Found by the reader who wrote [this review](../readings/openings-and-buffers.md).

## How it showed

`x == index` and `index == x` were False everywhere, for an array of `datetime64[ns]` and a `DatetimeIndex` of the same dates. So they were for a `Series`, and for durations.
`<` raised, and `pd.array(x)` gave integers. Microseconds were right. 212931b does the same.

## Cause

The comparison is left to pandas, which asks for any array that is not NumPy's as objects. NumPy makes integers of nanoseconds, since Python's dates cannot hold them.

## Fix

`Array._read_unasked` gives pandas NumPy's own scalars when it asks for times as objects.

## Cost

None.

## Tests

`tests/api/cases_values.py`: `dates_in_nanoseconds_equal_the_same_dates_in_pandas`.
