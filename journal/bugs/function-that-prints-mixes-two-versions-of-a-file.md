# Function that prints mixes two versions of a file

Kind: wrong. State: open.

Found by a model tester who wrote none of the library.

## How it shows, and why

P8, P145. A function logs a line and reads a table, which another replaces during a block.

Cause: `Opener._take` takes ANY write call of the thread (a print, a log, its own export), or
any subprocess, as proof that the function wrote each input with a new mtime. The file is then
in `written` for good, and on behalf of all the workers. A gap in the fix, not a regression.

## What has been tried

No fix is in the library.

## Tests

`tests/shipping/cases_side_effects.py`: `function_that_prints_mixes_two_versions_of_a_file`.
