# A finalizer read zeros for the parent of a persisted slice

Kind: wrong. State: fixed.

Found by a model tester of [the fix that caused it](persisted-view-lost-to-a-relative.md).

## How it showed

The `__del__` of an object in a cycle read its array as zeros, if a persisted slice of that lived and had been written to.

## Cause

Python clears weak references before it runs finalizers. The family took the parent for dead, and put zeros in place of its root.

## Fix

The root stays until the collection has ended. An array that a finalizer revives, and that is used after that, raises.
Keeping the root's lineage instead would not do: the checkpoints behind it are discarded.

## Cost

That refusal.

## Tests

`finalizer_reads_the_parent_of_a_persisted_slice_and_not_zeros` and `parent_that_a_finalizer_has_revived_is_not_zeros`, in `tests/io/formats/cases_persisted_views.py`.
