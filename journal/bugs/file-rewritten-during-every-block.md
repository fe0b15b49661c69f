# A file that is rewritten during every block passes for the function's scratch

Kind: wrong. State: partly fixed.

Found by the developer of [the rule for scratch files](function-that-prints-mixes-two-versions-of-a-file.md).

## How it showed

On one worker, with `audit=0`, a function wrote to a pipe and then read a table. The script rewrote the table before each read, and one array had several versions of it.

## Cause

The kernel does not tell an ordinary account who has changed a file. A worker sees the same times, inodes and opens when the function's own program or C library rewrites a scratch file.

## Fix

Any write call used to make a new file the function's own. Now, unless it has started a program, its thread must have written as many bytes as the file has.
The cost is a refusal if C makes a scratch file and later edits only a part of it, and Python reads it.

## A failed attempt

A file was also to be an input if a trace showed the function opening nothing to write but what Python had reported. That changed nothing, as a stored result is never traced, and was taken out.

## Still failing

A function that starts a program, or writes more bytes elsewhere than the file has. Only tracing every write of the worker and its children could tell.
Without any rule for scratch, every function that unpacks its input to one file is refused, which was [a regression](function-that-unpacks-each-day-to-one-scratch-file-is-refused.md).

## Tests

In `tests/shipping/cases_side_effects.py`: `file_that_is_rewritten_during_every_block_of_one_worker_has_one_version` and `function_may_rewrite_its_scratch_file_in_c`.
These fail: `file_that_is_rewritten_beside_a_long_log_has_one_version` and `file_that_is_rewritten_beside_a_program_has_one_version`.
