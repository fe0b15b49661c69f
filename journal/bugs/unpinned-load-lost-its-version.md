# A load that could not pin its version lost it

Kind: promise. State: fixed.

Found by a model tester.

## How it showed

An array was loaded from a store that could only be read, or whose voters were mostly read-only. Its owner saved again, and reading it raised.

## Cause

The load went on with no pin, and stayed lazy.

## Fix

A load whose pin no majority has taken reads its arrays at once, if they fit in a quarter of the free memory.

## Cost

Such a load reads everything, though only a selection may be wanted. An array that the workers cannot keep, or lose, still raises if its version has gone: nothing can hold that.

## Tests

- `tests/io/store/cases_backups.py`: `array_from_a_read_only_store_goes_when_it_is_saved_over`
- `tests/io/store/cases_backups.py`: `pin_that_one_voter_took_does_not_keep_its_version`
