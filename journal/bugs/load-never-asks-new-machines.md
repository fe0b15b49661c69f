# An array that was loaded before machines were added never asked them

Kind: promise. State: fixed.

Found by a tester of the operator's tools.

## How it showed

A notebook loaded an array and read one element. Two machines were added, and two old ones retired in turn, each once `verify` had passed. The array then raised "no sound copy" at every read,
though a fresh load worked. 212931b does the same.

## Cause

A load's step holds the disks' addresses, and only a recovery renewed them.

## Fix

A batch renews them whenever the store has heard of another disk, or of another address for one. The first form of this fix only counted them, and so missed servers that had moved. It hears at each save or load, and at each renewal of pins, which is every 20 s.

## Cost

None that was measured.

## Tests

`tests/io/store/test_standalone.py`: `test_an_array_that_was_loaded_before_a_machine_was_added_is_read_from_that_too` and `test_an_array_that_was_loaded_before_servers_moved_is_read_where_they_are_now`.
