# A disk of the copy that a move left behind passed for the store's

Kind: lost. State: fixed.

Found by a model tester.

## How it showed

A store was copied to new folders and went on there. A name was removed in the old ones, and an old disk later replaced a lost one. The removal spread.

## Cause

[The check by company](backup-served-beside-the-store.md) accepted any place where a witness had ever been.

## Fix

A disk is also suspected if it remembers a witness at a former place, and that witness knows its name at a place which it has never noted. As before, it is refused only if it has a later record.

## Tests

`tests/io/store/cases_copies_left_behind.py`: `disk_of_the_copy_that_a_move_left_behind_is_refused`.
