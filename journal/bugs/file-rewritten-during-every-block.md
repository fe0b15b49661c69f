# A file that is rewritten during every block passes for the function's scratch

Kind: wrong. State: open.

Found by the developer of [the rule for scratch files](function-that-prints-mixes-two-versions-of-a-file.md).

## How it showed

On one worker, with `audit=0`, a function wrote to a pipe and then read a table. The script rewrote the table before each read, and one array had several versions of it.

## Cause

The kernel does not tell an ordinary account who has changed a file. A worker sees the same times, inodes and opens when the function's own program or C library rewrites a scratch file.

## Options

Nothing was built. Without the rule, every function that unpacks its input to one scratch file is refused, which was [a regression](function-that-unpacks-each-day-to-one-scratch-file-is-refused.md).
Comparing the bytes that the thread wrote with the file's size would pass this case, but not one with a longer log, or a program. Only tracing every write of the worker and its children could tell.

## Tests

`tests/shipping/cases_side_effects.py`: `file_that_is_rewritten_during_every_block_of_one_worker_has_one_version`.
