# A server whose first drive was full did not start when it was given another

Kind: crash. State: fixed.

Found by a model tester.

## How it showed

With a second `--data`, the server ended with "No space left on device".

## Cause

The list of drives was written without the room that a disk puts by for its records.

## Fix

It may use that room too.

## Tests

`tests/io/store/cases_room.py`: `server_whose_first_drive_is_full_can_be_given_another`.
