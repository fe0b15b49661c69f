# The daily reading told nobody of what it could not mend

Kind: promise. State: fixed.

Found by a model developer, by reading.

## How it showed

Every copy of a chunk was damaged. The reading saw that, and logged nothing.

## Cause

Its results were thrown away.

## Fix

It warns, with the number of saves and the command that names them.

## Tests

`tests/io/store/test_risks.py`: `test_the_daily_reading_warns_of_what_it_cannot_mend`
