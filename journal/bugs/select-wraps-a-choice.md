# `select` wrapped a choice that NumPy refuses

Kind: wrong. State: fixed.

Found by a model, as a lead.

## How it showed

300 became 44 beside an array of `uint8`.

## Cause

It is built on `where`, which wraps.

## Fix

A number that does not fit an unsigned result raises.

## Cost

None.

## Tests

In `tests/api/cases_dtypes.py`: `select_does_not_wrap_a_choice_that_numpy_refuses`.
