# A trial's program outlasted a dead worker

Kind: hang. State: fixed.

Found by CI, once trials called a copy of the function.

## Cause

The copy is called from `shipping/`, so the lookout also asked to break in. Its request replaced the trial's, which then seemed to have been heard.

## Fix

Any request that is unheard counts. A first guess, that the signal woke the thread and hid which child it awaited, changed nothing.

## Tests

`test_a_dead_worker_ends_the_program_that_a_trial_waits_for_and_no_other`.
