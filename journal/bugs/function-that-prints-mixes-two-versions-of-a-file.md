# Function that prints mixes two versions of a file

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

P8, P145. A function logs a line and reads a table, which another replaces during a block.

Cause: `Opener._take` takes ANY write call of the thread (a print, a log, its own export), or
any subprocess, as proof that the function wrote each input with a new mtime. The file is then
in `written` for good, and on behalf of all the workers. A gap in the fix, not a regression.

## The fix

Nobody reports who wrote a file in C or from another program, so a new time proves nothing. Such a file now counts as the function's scratch only if a single worker has opened it,
and every version that it met, the first too, came about during one of its own blocks and before the open. Any other is an input, on every worker and in every read.
An open for update, as by `np.memmap`, no longer excuses a file that was replaced, since it could not have done that.

The cost: a scratch file that C or another program rewrites is refused if workers share it, or if the function first reads what an earlier run left there. Removing it in Python first says whose it is.

What cannot be told apart, short of tracing every write: a file that only one worker opens, and that someone else rewrites during each of its blocks before the open, beginning with the first, while the function also writes something.
From the worker that is exactly what scratch looks like. Counting the bytes that were printed would narrow it, but not for a log or a program.

## Tests

`tests/shipping/cases_side_effects.py`: `function_that_prints_mixes_two_versions_of_a_file`.
Siblings are in `tests/api/test_opened_files.py`.
