# A write runs a stopped function again for an array that only a traceback holds

Kind: hang. State: open.

Found by a model tester, who was checking [the fix for undone arrays](write-lost-undone-arrays.md), which brought it in.

## How it shows, and why

Ctrl-C stops `persist()` of a function of a file that would never end. The array never got a name, but a notebook keeps its last error, whose frames hold it. So `_store_again` takes it for live, and a write over that file runs the function again and waits for it, without a word of why.

The manual says to drop such arrays, but the user has no name to drop. A script that keeps the error does the same.

## What has been weighed

No fix was tried. The write could pass over arrays that were never complete, but the loss that it was meant to prevent is of just such an array. It could at least name the array that it waits for.

## Tests

`write_does_not_run_a_stopped_function_that_only_the_traceback_holds`, in `tests/driver/recovery/cases_undone_before_a_write.py`.
