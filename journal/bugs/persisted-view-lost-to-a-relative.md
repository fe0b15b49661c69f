# A persisted view went back to its file

Kind: lost. State: fixed.

Found by a model tester of the core.

## How it showed

Two slices of a file were persisted, and the file was deleted. After `north -= 1`, `south` raised `StoreError`. So did a view of a persisted slice that was written to once the slice had been dropped,
its sliding windows, a slice that had been checkpointed before its `persist()`, and one that had been taken before its parent's. A source with no version gave its new values instead.

A recovery also refused for want of the file, if two persisted slices of a dropped formula lived, or a persisted `climatology[months]`.

## Cause

Only the view's own handle held the persisted elements, and any write in its family made that handle out of date. And what they had been made from stayed live, though nobody could read it.

## Fix

The family holds them, for as long as any member is viewed through them. `api/persisted.py` works out what each write does to them without reading their parent:
nothing if the windows are apart, an assignment to what they share, or else the same write on a blank parent. `persist()` also takes a view's own views again.
A family whose members are all persisted lets go of its root, and a persisted repetition of its table. Persisted windows are reduced from their own elements.

The parent itself still needs its file; see [a write to it](persisted-slice-lost-to-its-parent.md).

## Cost

Each write is compared with every persisted relative. A view of a persisted slice keeps all of that slice while it has other relatives.
A write that overlaps a persisted read-only view raises if either has another dtype than their parent. Sums of persisted windows may round otherwise than before their `persist()`.

## Tests

`tests/io/formats/cases_persisted_views.py`, and `test_persisted_views_follow_a_write_to_any_relative_without_the_file` in `test_persist.py` beside it.
