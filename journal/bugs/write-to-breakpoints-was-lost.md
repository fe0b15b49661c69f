# A write to a spline's breakpoints was lost

Kind: wrong. State: fixed.

Found by a model tester.

## How it showed

`spline.x[:] += 1` changed nothing.

## Cause

The attribute is a copy, and was returned before copies were made read-only.

## Fix

Every such attribute is read-only.

## Cost

`spline.x += 1` raises too. `spline.x = spline.x + 1` works.

## Tests

`write_to_the_breakpoints_of_a_spline_is_ignored`.
