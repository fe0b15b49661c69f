# A cancellation after `local_map` makes the next save end the mesh

Kind: crash. State: fixed.

Found by the outside check of 212931b.

## How it showed

Every worker ended with "'_Held' object has no attribute 'reshape'".

## Cause

`local_map` returned before the workers had taken its results as arrays. A cancellation could skip that step,
and a checkpoint then tried to copy the value in between, which is no array.

## Fix

Checkpoints leave that value out. `local_map` waits for its last step, so a cancellation cannot make a
function that has returned run again.

## Cost

One more round trip for each `local_map` that has results.

## Tests

tests/driver/recovery/cases_hangs.py: `cancel_after_local_map_makes_the_next_save_fail_the_mesh`.
tests/driver/recovery/test_kept_arrays.py:
`test_a_local_map_that_has_returned_is_not_run_again_after_a_cancellation`.
