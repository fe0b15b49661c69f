# A refused save hid a missing record, and a repair then deleted the chunks

Kind: lost. State: fixed.

Found by a tester of the order of saves and of lost rosters.

## How it showed

A name's record had been purged, and its chunks were still there. A save of that name was refused for its keys. A load then said that nothing is saved, and `skerry store repair` removed the chunks and exited with 0.
At e7555b1 the name stayed `LOST`, with its chunks.

## Cause

A save now takes [its place in line](waiting-save-lost-its-place.md) before it is checked. That makes a blank entry, beside which chunks pass for an abandoned save's.

## Fix

No place is taken for a name that has chunks and no entry.

## Cost

The first save of a name lists the store's versions once more. A save over a missing record is ordered by when it reaches the store, and from then on counts as having replaced it.

## Tests

`test_a_refused_save_does_not_hide_a_missing_record` in `tests/io/store/test_one_store.py`.
