# A file that is rewritten during every block passes for the function's scratch

Kind: wrong. State: fixed.

Found by the developer of [the rule for scratch files](function-that-prints-mixes-two-versions-of-a-file.md).

## How it showed

On one worker, with `audit=0`, a function wrote to a pipe and then read a table. The script rewrote the table before each read, and one array had several versions of it.

## Cause

The kernel does not tell an ordinary account who has changed a file. A worker sees the same times, inodes and opens when the function's own program or C library rewrites a scratch file.

## Fix

Any write call used to make a new file the function's own. Now, unless it has started a program, its thread must have written as many bytes as the file has.
The cost is a refusal if C makes a scratch file and later edits only a part of it, and Python reads it.

Since Linux 5.13, `fanotify` does tell any account whether a change was its own process's (system/own_changes.py). Once a file looks like scratch, the worker watches its folder, and must itself have made each later version.
That refuses a file which is rewritten by a program that an earlier block started.

## Failed attempts

A file was also to be an input if a trace showed the function opening nothing to write but what Python had reported. That changed nothing, as a stored result is never traced, and was taken out.

A program's bytes are added to the worker's when it ends, so I let those decide for programs too. The case passed, but a function that fetches its day by `mv` or `ln` was refused, as a `cp` that shares extents would be.

## What then still failed

A function that starts a program, since `fanotify` does not tell a child from a stranger. Without `fanotify`, so does one that writes more bytes elsewhere than the file has. Only tracing every write of the worker and its children could tell.
Without any rule for scratch, every function that unpacks its input to one file is refused, which was [a regression](function-that-unpacks-each-day-to-one-scratch-file-is-refused.md).

## Tests

In `tests/shipping/cases_side_effects.py`: `file_that_is_rewritten_during_every_block_of_one_worker_has_one_version` and `function_may_rewrite_its_scratch_file_in_c`.
`file_that_is_rewritten_beside_a_long_log_has_one_version` passes too. This fails: `file_that_is_rewritten_beside_a_program_has_one_version`.

A model tester later found that a new link was not counted as another's write, so the function's own touch passed for the change. It now is: `touched_input_that_is_linked_anew_has_one_version`, in `tests/shipping/cases_unreported_changes.py`.
An edit through a map was hidden likewise. If the function opens the file only to read, another's closing of it after it could write now counts too: `touched_input_that_is_edited_through_a_map_has_one_version`.

## The end

All of the above has been deleted. [The kernel now reports each use of a file](../files-of-functions.md), and that includes what the function's programs write, so nothing is guessed to be scratch. The case that was expected to fail now passes.
