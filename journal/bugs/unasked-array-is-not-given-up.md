# More memory can refuse a program that loads an array

Kind: promise. State: fixed.

Found by a model tester.

## How it showed

With `spill=False`, a program that runs in 21 MB is refused in 27.

## Cause

What was stored unasked gives way only if it comes from files by a few listed steps.

## Fix

Two more steps may now be repeated: an assignment, and a load whose pin the store has taken, so that its version lasts.
An array still stays if it came from a store that took no pin, or by a user's function, an upload or over 64 steps.

A wider fix was tried first, which gave up whatever a recovery could compute again. It was taken out: it needs evidence from the store that a loaded version will last, and one of its own tests had it give up an array whose source has no version. A refusal is better than that.

## Cost

None.

## Tests

`a_program_that_fits_in_21_mb_is_refused_in_27`, and `tests/driver/test_unasked.py`.
