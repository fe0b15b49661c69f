# Arrays were let go for copies that nobody had checked

Kind: lost. State: fixed.

Found by a model tester.

## How it showed

`release()`, `persist()` or a skipped save returned, and the array was gone afterwards.

## Cause

Any error of a checkpoint passed for the value's own. The driver's copies, the last run's checkpoint and a skipped save's chunks were not read. A refused pin counted. A function's files did not count as files.

## Fix

`release()` asks the workers whether the value has a fault, and checks the driver's copies. The last run's checkpoint is doubted until it is read. `persist()` copies a function's result. A save is skipped only if its checksums hold and no later stamp is reserved.

At first a loop that persisted a function's result left every turn's copy in the store, and a mesh with no room for a checkpoint would not release even seeded random numbers. Existing tests showed both. Outlived copies now go before the next is made, and what our own steps made from nothing needs none.

## Cost

`persist()` of a function's result writes a copy, and a skipped save reads its version. Not timed.

## Tests

- `persist_in_a_rerun_trusts_a_checkpoint_that_it_has_not_read`
- `release_relies_on_a_save_that_has_no_pin`
- `persist_keeps_no_copy_of_what_a_function_read_from_files`
- `release_ends_the_workers_though_a_checkpoint_had_no_memory`
- `release_relies_on_a_damaged_copy_on_the_drivers_disk`
- `rerun_skips_a_save_whose_version_is_damaged`
- `skipped_save_is_replaced_by_one_that_began_earlier`
- `a_save_that_resume_skips_is_replaced_by_one_that_began_earlier`
