# A write to an opened file with a large persisted slice is refused

Kind: promise. State: open.

Found by a model tester of the latest fixes.

## How it showed

With a persisted slice of a third of the limit, `x -= 1` raises `PlanError`. It ran at 444eece.

## Cause

Probably `Family.persist_again`, which computes the slice's new elements while its old ones are held.

## Fix

None has been tried. That step stays, as it keeps the slice from being lost with its file.

## Still failing

In `tests/api/cases_masks_and_byte_order.py`: `a_file_too_large_for_memory_is_still_streamed_after_a_write_above_its_persisted_slice`.
