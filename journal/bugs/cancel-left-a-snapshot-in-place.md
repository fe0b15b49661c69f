# Ctrl-C could leave a function's finder of modules on a worker, or a lock held

Kind: crash. State: fixed.

Found by a tester of the core.

## How it showed

After about one cancel in 750 for each worker, every later import in a function raised `RecursionError`. A cancel as a rehearsal was forked left `logging`'s lock held,
so the next function that logged from a thread failed the mesh. Neither showed at 212931b.

## Cause

The code that puts a function's snapshot in place, and takes it away, counted as a kernel, which may be left at any line. So a finder could be added, and its removal never registered or run.
So did the code that forks, and Python drops an exception in the hook that releases that lock.

## Fix

No cancellation is raised beneath one of the kernels' context managers as it is entered or left. Nor is one raised in `ops/shipping`, or in the standard library on its behalf,
unless it is only waiting for a rehearsal.

## Cost

A cancel waits for a function to be unpickled.

## Tests

`tests/chaos/test_cancelling.py`: `test_a_cancel_waits_while_a_functions_surroundings_are_put_in_place` and `test_a_cancel_is_not_raised_in_the_hooks_of_a_rehearsals_fork`.
