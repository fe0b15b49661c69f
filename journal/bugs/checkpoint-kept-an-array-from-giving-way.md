# A job's checkpoint kept its arrays from giving way

Kind: promise. State: fixed.

Found by a model that ran the tests with slow syncs, to find causes of chance failures.

## How it showed

With 80 to 120 ms added to each sync, `saved_arrays_that_do_not_fit_together_are_summed_in_a_rerun` raised `PlanError` in 6 runs of 12. Its mesh has `resume=` and `spill=False`, and room for two of its four arrays beside a save.

## Cause

An array that was stored only because there was room gives way to a later batch, and is computed again from its files. A named job checkpoints once enough time has passed, and that made the array forget its operands. It then had to stay, so whether the batch fitted depended on the clock. A checkpoint that was forced before the fourth save gave the same error.

## Fix

If the mesh has no spill, an array that may give way keeps its operands beside the job's checkpoint. They are a few steps at most. The case then passed in 12 runs of 12 with the same slow syncs, and with checkpoints forced after 16 different sets of its saves.

Other checkpoints, such as those of a mesh with no `resume=`, still make an array forget its operands. The periodic ones come only after most of a minute's work.

## Cost

Such an array holds any saved version that it was loaded from for as long as it would with no checkpoint. Nothing changes for a mesh that may spill.

## Test

`arrays_still_give_way_after_the_job_has_checkpointed_them`, in `tests/io/formats/cases_persisted_views.py`.
