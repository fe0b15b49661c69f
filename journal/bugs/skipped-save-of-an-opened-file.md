# An opened file whose save a rerun skipped still needs that file

Kind: promise. State: fixed.

Found by a model tester of the latest fixes.

## How it showed

A script saves an opened file, deletes the file and uses the array. A first run works, and a rerun raises.

## Cause

`Job._read_back` skipped values that are `is_loaded`.

## Fix

It reads those back from the save too, if there is room.

## Cost

A rerun loads that array, as the first run had.

## Tests

In `tests/api/cases_masks_and_byte_order.py`: `an_opened_file_whose_save_a_rerun_skipped_outlives_that_file`.
