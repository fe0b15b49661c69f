# An error outlived the elements that had it

Kind: promise. State: fixed.

Found by the outside check of 212931b.

## How it showed

After `x[...] = 3`, every read of `x` still raised the error of the step that had first made it.

## Cause

The assignment kept its target as an operand, and so inherited its fault. One pass dropped it, but only in some schedules.

## Fix

The rule plans an assignment to every element as a move to the target's layout. That pass is deleted.
Several writes that cover the array only between them still keep the error, since a fault belongs to a whole shard.

## Cost

None.

## Tests

`tests/driver/cases_core.py`: `an_error_outlives_the_elements_that_had_it`.
`tests/api/test_views.py`: `test_a_write_to_every_element_drops_an_error_in_the_old_ones`.
