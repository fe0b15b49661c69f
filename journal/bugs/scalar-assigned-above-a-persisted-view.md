# A scalar that was assigned above a persisted view failed the mesh

Kind: crash. State: fixed.

Found by a model tester of [the fix that caused it](persisted-view-lost-to-a-relative.md).

## How it showed

After `x[0][:500].persist()`, `x[0] = 0` failed a worker, or raised `IndexError`.

## Cause

The view was taken from the new elements before they had been broadcast.

## Fix

They are broadcast first.

## Cost

None.

## Tests

`persisted_view_of_a_row_follows_a_scalar_that_is_assigned_to_that_row`, in `tests/io/formats/cases_persisted_views.py`.
