# A diagonal stored all of an operand that did not fit

Kind: promise. State: fixed.

Found by the outside check of 212931b.

## How it showed

`trace` of an array that is not stored took 383 MiB under a limit of 64.

## Cause

The kernel stored its operand, though its step said that it reads boxes.

## Fix

It reads the diagonal a small square at a time. Nothing yet stops another kernel from doing the same.

## Cost

None.

## Tests

`tests/plan/cases_bounds.py`: `a_diagonal_stores_all_of_an_operand_that_does_not_fit`.
