# A save that waited put a blank record in place of a damaged one

Kind: lost. State: fixed.

Found by the developer who made every save take [its place in line](waiting-save-lost-its-place.md) at once, and also by a tester of the operator's tools.

## How it showed

A name's only record was damaged, so a save of it should have been refused. One that waited for its workers first blanked the record.
If it was then cancelled, a load said that nothing was saved, and a repair was free to clear the old chunks away.

## Cause

A disk that reserves a stamp starts from a blank entry if its own is damaged. A save read the record first, but taking a place did not.

## Fix

Both make the same checks first (`Catalog._admit`).

## Cost

One more read for each place.

## Tests

`tests/io/store/test_one_store.py`: `test_taking_a_place_does_not_blank_a_damaged_record`.
