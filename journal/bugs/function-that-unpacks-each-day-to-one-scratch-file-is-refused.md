# Function that unpacks each day to one scratch file is refused

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

REGRESSION: right at 444eece. P40. Each block has a program (cp -p, tar, gunzip, rsync -a)
fetch its day to the worker's scratch file. Nobody else touches it, and persist() is called.

Cause: `_has_changed` looks at mtime, which those programs set back. ctime would show it.

## The fix

A file's `ctime` says when it came about, and it is taken at the open. See [what counts as scratch](function-that-prints-mixes-two-versions-of-a-file.md).

## Tests

`tests/shipping/cases_side_effects.py`: `function_that_unpacks_each_day_to_one_scratch_file_is_refused`.
