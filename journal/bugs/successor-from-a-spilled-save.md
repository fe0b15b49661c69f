# A successor could not begin from a saved array that was spilled

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed

It failed, the log called a sound disk damaged, and all the workers restarted.

## Cause

`read_alone` filled a spill file and never sealed it.

## Fix

It seals the file and checks the sum of its bits, as an ordinary load does.

## Cost

None.

## Tests

`tests/driver/recovery/cases_replacements.py`: `successor_begins_from_a_saved_array_that_is_spilled`.
