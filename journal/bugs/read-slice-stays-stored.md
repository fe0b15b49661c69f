# A slice that had been read left no room for the next

Kind: promise. State: fixed.

Found by a model tester of [the fix that caused it](reading-a-slice-of-a-formula-decodes-it-again-for-every-tile.md).

## How it showed

With `spill=False`, reading a second named slice of a formula raised `PlanError`.

## Cause

The first stayed stored for as long as it had a name.

## Fix

The read stores a copy of its own.

## Cost

None.

## Tests

`slices_of_a_formula_that_have_been_read_leave_room_for_the_next`, in `tests/io/formats/cases_persisted_views.py`.
