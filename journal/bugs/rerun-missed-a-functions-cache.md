# A rerun missed a change to a file that its function had made

Kind: wrong. State: fixed.

Found by [a fresh test of resuming](../readings/resuming-successors-and-chunks.md).

A function wrote its weights to a file if that was absent, and then read them. The file was replaced between two runs under `resume=`, and the second gave the first's values.

## Cause

A file that a function writes is taken for a log or a cache, and has no version. Within one read that is sound. Between runs, anyone may change it.

## Fix

Once a function has written a file that is still there, no function's result is used again. Nothing says whether it read the file too, or in which state.
A function that writes a plot for each block thus also writes them in the second run. The cost is that one which opens a log runs again as well.

## Test

`tests/driver/recovery/test_resuming.py::test_a_function_that_has_written_a_file_is_never_reused`
