# A successor failed at another rank's error in the data

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed

If a function's operand had an error on one rank, the loss of another restarted them all.

## Cause

The vote gives the other ranks a `StoreError`, which a successor took for trouble with its own files.

## Fix

What it has only heard of is no new fault. The rank that has the fault judges it.

## Cost

None.

## Tests

`tests/driver/recovery/cases_replacements.py`: `successor_repeats_a_function_whose_operand_had_an_error_elsewhere`.
