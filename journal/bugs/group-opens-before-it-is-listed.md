# A write to a group that was being replaced in a bucket raised KeyError

Kind: promise. State: fixed.

Found by a model tester of 444eece.

## How it showed

A bare `KeyError`.

## Cause

The group has its own metadata back before the one above lists it.

## Fix

A write that finds a whole draft there waits for the claim, and mends the list.

## Cost

One more listing for a write to a group.

## Tests

- `a_write_to_a_group_that_is_being_replaced_in_a_bucket_says_so`
