# `recover()` went on refusing for an array that had been deleted

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed

The error said to delete the parent of a persisted slice. After `del`, it came again.

## Cause

A family of views lets go of its root at the next operation, and `recover()` is none.

## Fix

It does that first.

## Cost

None.

## Tests

`tests/driver/recovery/cases_kept_copies.py`: `recovery_succeeds_once_the_parent_of_a_persisted_slice_is_deleted`.
