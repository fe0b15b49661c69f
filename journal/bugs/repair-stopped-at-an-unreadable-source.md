# A copy that could not be read stopped the repair from the others

Kind: promise. State: fixed.

Found by a model tester, by reading.

## How it showed

A file had two copies left of three. If the first gave an I/O error, no third was made.

## Cause

`sound_pieces` went on to the next copy only after a bad checksum.

## Fix

It goes on after an error too, and asks that copy last for the remaining pieces.

## Tests

`tests/io/store/test_sources.py`: `test_a_file_is_copied_from_the_next_source_if_one_fails`.
