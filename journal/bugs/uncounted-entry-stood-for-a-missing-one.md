# An uncounted entry stood for a missing one

Kind: wrong. State: fixed.

Found by a model tester.

## How it showed

A half-restored store said that nothing is saved, and passed `verify`, if a first save had once been killed.

## Cause

The roster counted entries at a name's first commit, but an entry is made when its stamp is reserved.

## Fix

They are also counted as soon as one is made.

## Cost

One more listing and write of the roster for each new name. A kill between the two writes leaves the count short until the next new name, and so does a copy that takes the roster before an entry that was made later.

## Tests

- `tests/io/store/cases_moves_and_copies.py`: `half_restored_store_is_refused_though_a_first_save_was_once_killed`
