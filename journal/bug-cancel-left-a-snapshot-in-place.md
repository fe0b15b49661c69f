# Ctrl-C could leave a function's finder of modules on a worker

Kind: promise. State: fixed.

Found by a tester of the core.

## How it showed

After about one cancel in 750 for each worker, every later import in a function raised `RecursionError`. It did not show at 212931b.

## Cause

The code that puts a function's snapshot in place, and takes it away, counted as a kernel, which may be left at any line. So a finder could be added, and its removal never registered or run.

## Fix

No cancellation is raised beneath one of the kernels' context managers as it is entered or left.

## Cost

A cancel waits for a function to be unpickled.

## Tests

`tests/chaos/test_cancelling.py`: `test_a_cancel_waits_while_a_functions_surroundings_are_put_in_place`.
