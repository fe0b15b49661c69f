# `where` gave NaNs of another sign the second time

Kind: promise. State: fixed.

Found by the outside check of 212931b.

## How it showed

`where` of a `float32` and a `float64` array kept the sign of a NaN when its stage was first seen, and lost it afterwards.

## Cause

A compiled loop treated the hidden cast of an operand as arithmetic, whose NaNs are all made alike. The step run alone did not.

## Fix

The loop tidies operands before their hidden casts. Both ways now keep NumPy's sign.

## Cost

None.

## Tests

`tests/driver/cases_core.py`: `the_same_where_gives_other_nans_the_second_time`.
