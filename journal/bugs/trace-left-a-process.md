# Tracing a function that starts a program left a process behind

Kind: promise. State: fixed.

Found by listing processes after a run of the tests.

## Cause

The traced copy forks, and its child asks for the program. That request fails only once every descriptor of the kernel's listener has closed, and the child had inherited one.
So it waited for ever, with a copy of the worker's memory.

## Fix

The copy closes its descriptor as soon as it has sent it.

## Tests

`tests/test_opens.py`: `test_a_program_that_the_copy_asks_for_leaves_no_process`.
