# A job whose output goes to a pager loses a worker

Kind: crash. State: fixed.

Found by a developer who settled [these suspects](../suspects-waiting.md).

## How it showed

A function printed more than a pipe holds, and nobody read it for the deadline. The mesh failed with "has neither computed nor done I/O".

## Cause

A worker that is blocked in a write to a pipe sleeps, just as one that is stuck does.

## Fix

The agent shares that pipe. A worker is alive if it is in a system call on its standard output or error, and the agent finds that full.

## Cost

If the output is never read, the job waits for ever, as the script would if it printed.

## Tests

tests/driver/recovery/test_waiting.py: `test_a_worker_whose_prints_nobody_reads_for_a_while_is_not_lost`.
