# A write to an opened file with a large persisted slice is refused

Kind: promise. State: open.

Found by a model tester of the latest fixes.

## How it showed

With a persisted slice of a third of the limit, `x -= 1` raises `PlanError`. It ran at 444eece.

## Cause

`Family.persist_again` computes `(x - 1)[:2000]`. A slice of a file is read by itself, but one of a formula is an exchange, and the plan stores all of `x - 1` for it.

## Fix

[Panels across the chunks](../what-can-stream.md) now get a file of whole rows through, at 4 to 8 passes over it. A file of tiles is still refused. That step stays, as it keeps the slice from being lost with its file.
A fix would apply the formula to slices of its files, as `sources.joined` does to their join. It must not read a file again for an operand that was persisted.

## Still failing

In `tests/api/cases_masks_and_byte_order.py`: `a_tiled_file_too_large_for_memory_is_still_streamed_after_a_write_above_its_persisted_slice`.
