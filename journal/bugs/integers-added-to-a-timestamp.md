# Integers were added to a `Timestamp` as ticks

Kind: wrong. State: fixed.

Found by a model, as a lead.

## How it showed

`Timestamp + sk.arange(3)` added microseconds, where pandas raises.

## Cause

The time became NumPy's, which takes integers to be in its own unit.

## Fix

Sums and differences of integers and Python's or pandas's times raise.

## Cost

None.

## Tests

In `tests/api/cases_dtypes.py`: `integers_are_not_added_to_a_time_of_pandass`.
