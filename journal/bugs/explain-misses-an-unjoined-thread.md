# `skerry explain` misses a thread that is not joined

Kind: promise. State: partly fixed.

Found by a model tester.

## How it showed

It gave no operations and no memory, for a job that passes its limit. It also exits with 0 if a thread's operation is refused, or the script catches the refusal.

## Cause

It stops counting at the script's last line, and notes only an error that ends the script.

## Fix

A refusal that ends a thread is now noted with its line, through `threading.excepthook`. One that is caught is not, since the script or an adapter may have another way to go on. Nor is one that goes only to a hook of the script's own.

For the thread that is not joined, no code was tried. To join every thread would wait for ever on those of an idle pool.

## Tests

`tests/tools/cli/cases_scripts.py`: `explain_counts_a_thread_that_run_would_wait_for`, which still fails, and `explain_exits_with_1_for_what_is_refused_in_a_thread`.
