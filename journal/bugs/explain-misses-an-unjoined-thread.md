# `skerry explain` misses a thread that is not joined

Kind: promise. State: open.

Found by a model tester.

## How it showed

It gave no operations and no memory, for a job that passes its limit.

## Cause

It stops counting at the script's last line.

## Fix

No code was tried. To join every thread would wait for ever on those of an idle pool.

## Tests

`tests/tools/cli/cases_scripts_and_disks.py`: `explain_counts_a_thread_that_run_would_wait_for`.
