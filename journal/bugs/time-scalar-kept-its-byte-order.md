# A date from a big-endian array had swapped ticks

Kind: wrong. State: fixed.

Found by a model, as a lead.

## How it showed

`dates[0].view("i8")` gave 63344368114728960 for 1577836800.

## Cause

NumPy's scalars are always native. Ours of times kept their array's dtype.

## Fix

A scalar that is indexed, cast or viewed is native. A cast of an array of no dimensions stays an array, and keeps the order.
The first try lacked that, and `dates[0] = dates[1]` then stored swapped ticks. The case caught it.

## Cost

None.

## Tests

In `tests/api/cases_beside_other_packages.py`: `a_time_taken_from_a_big_endian_array_has_native_bytes`.
