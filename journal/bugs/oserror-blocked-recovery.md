# An array that carries an `OSError` keeps the others from recovering

Kind: promise. State: fixed.

Found by the outside check of 212931b.

## How it showed

A user's function had failed to find a file, and its result was still live. Recovery refused because "a source
has gone", and `release()` returned False.

## Cause

Any `OSError` was taken for a lost source.

## Fix

Only `StoreError`, which is what a read of a file raises, means that. A checkpoint that fails with another
`OSError` asks whether the value itself carries it.

## Cost

None.

## Tests

tests/driver/recovery/cases_hangs.py: `array_that_carries_an_oserror_blocks_recovery`.
tests/driver/recovery/test_kept_arrays.py:
`test_an_array_that_carries_an_oserror_does_not_keep_a_mesh_from_giving_way`.
