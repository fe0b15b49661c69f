# A file was begun on a drive that had no room for it

Kind: promise. State: fixed.

Found by a model tester.

## How it showed

Each machine had a roomy drive and a nearly full one, and saves that fitted failed with "No space".

## Cause

A drive was chosen if it had room for the first piece.

## Fix

A file of several pieces goes only to a drive that has 16 GiB free, or half as much as the roomiest.

## Cost

A file stays on one drive, so a save can still fail if it needs the last room of several.

## Tests

- `tests/io/store/cases_mounts.py`: `file_is_begun_on_a_drive_that_has_no_room_for_it`
