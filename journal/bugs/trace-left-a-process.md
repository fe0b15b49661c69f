# Tracing a function that starts a program left a process behind

Kind: hang. State: fixed.

Found by a model tester.

## How it showed

Each application left a copy of the worker, which waited for ever.

## Cause

The copy's child had inherited a descriptor of the kernel's listener, so its request never failed.

## Fix

The copy closes that descriptor once it has sent it.

## Tests

`tracing_a_function_that_starts_a_program_leaves_a_stuck_process`.
