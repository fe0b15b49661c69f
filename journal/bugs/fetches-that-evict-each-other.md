# Saved arrays were fetched in turn for ever

Kind: hang. State: fixed.

Found by a model, as it tried [its own fix](skipped-save-leaves-its-array-unread.md) before committing that.

## How it showed

A sum of four saved formulas of files never ended, under a limit that had room for three.

## Cause

`_fill_gaps` fetched until all were stored, and each fetch evicted another.

## Fix

One that has given way is computed from its lineage.

## Cost

None.

## Tests

`saved_arrays_that_do_not_fit_together_are_summed_in_a_rerun`, in `tests/io/formats/cases_persisted_views.py`.
