# An opening that had been given up could hold the NetCDF reader for ever

Kind: hang. State: fixed.

Found by a run of all the tests, in which one waited behind the thread of an earlier one.

## Cause

Giving up ended only a call that the thread was making at that moment. If it was stuck elsewhere, and its file then answered once, it went on to the reader, where the file hung again.
Nobody was watching it any more. It made `test_a_slow_file_that_keeps_answering_is_not_given_up` time out, and probably explains its one earlier failure.

## Fix

The reader refuses every later call of a thread that has been given up.

## Tests

`tests/driver/recovery/test_waiting.py`: `test_an_opening_that_was_given_up_cannot_take_the_reader_later`.
