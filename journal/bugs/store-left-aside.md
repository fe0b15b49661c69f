# A kill could hide a save that came just as its store changed its kind

Kind: lost. State: fixed.

Found by a model reviewer, by reading.

## How it showed

A mesh of several machines renames an unused plain store, and renames it back if a save has come meanwhile. Killed between the two, it left that save where nothing looked.

## Cause

The folder then passed for one of stand-in disks.

## Fix

A folder in which such a store lies is refused, and the error says how to put it back.

## Cost

One more listing when a folder of stand-in disks is opened.

## Tests

`tests/io/store/test_leftovers.py`: `test_a_store_that_was_set_aside_with_a_save_in_it_is_not_hidden`.
