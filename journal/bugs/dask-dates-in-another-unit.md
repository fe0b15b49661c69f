# Dask's dates in another unit than stated were saved as other dates

Kind: wrong. State: fixed.

Found by a model tester.

## How it showed

A Dask array was said to be `datetime64[ns]`, and its blocks came from pandas in microseconds. Every load gave 1970-01-12 for 2001-01-01.

## Cause

The save took the unit from the stated dtype, and the ticks from the computed blocks.

## Fix

It takes both from the computed array.

## Cost

None.

## Tests

`tests/io/store/test_dataset_round_trips.py`: `test_dasks_blocks_are_saved_as_they_are_whatever_was_stated`.
