# Writes to persisted slices of a huge file were refused

Kind: promise. State: fixed.

Found by a model tester of [the fix that caused it](persisted-view-lost-to-a-relative.md).

## How it showed

`first += 1` raised `PlanError` for the whole file's size, once the parent had gone. So did a write that overlapped a persisted reshape.

## Cause

Both assigned into zeros of the ancestor's size.

## Fix

A blank root is not written to, and zeros are made only for the two windows.

## Cost

Views of another dtype still take zeros of the ancestor's size.

## Tests

In `tests/io/formats/cases_persisted_views.py`: `persisted_slice_of_a_huge_file_may_be_written_to_once_its_parent_is_dropped` and `huge_file_may_be_written_to_where_a_reshaped_slice_of_it_is_persisted`.
