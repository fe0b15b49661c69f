# A write to its parent lost a persisted slice

Kind: lost. State: fixed.

Found by a model, as it fixed [the writes through other relatives](persisted-view-lost-to-a-relative.md), and by a model tester of that fix.

## How it showed

After `south = x[600:].persist()` and `x += 1`, `south` raised `StoreError` once the file had gone, whether that was before the write or after it. `x[600:] += 1` did the same.

## Cause

The parent's new elements come from its file, and they took the place of the slice's copy.

## Fix

If a relative that is not persisted writes what comes from files or functions, each persisted view that it changes is computed and copied first. An error refuses the write.
The same slice, if it is taken again, comes from the persisted elements. `persist()` also renews the persisted views below its array.

Doing the arithmetic again on the slice alone would spare the refusal for `+=`, but not for a mask or an assignment. It was not built.

## Cost

Each such write waits for a checkpoint of the slice, and is refused if that has no room.

## Tests

In `tests/io/formats/cases_persisted_views.py`: `persisted_slice_outlives_a_write_to_its_parent_once_the_file_has_gone`, `slice_is_still_persisted_after_a_write_to_its_parent`,
`persisted_slice_may_be_written_through_the_same_slice_taken_again`, `persisted_slice_outlives_its_file_though_a_list_of_other_rows_is_written_to`,
`slice_that_was_persisted_before_its_parent_is_recovered_without_the_file` and `slice_that_took_in_a_file_is_persisted_with_its_parent`.
