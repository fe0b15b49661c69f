# A rerun gave a function a later version of its file

Kind: wrong. State: fixed.

Found by [a fresh test of resuming](../readings/resuming-successors-and-chunks.md).

A script under `resume=` wrote a table, applied a function that reads it, and persisted the result. It then rewrote the table, and wrote the result to Zarr.
The first run wrote 3, and the second 4. Had it deleted the table, every rerun would have raised `FileNotFoundError`.

## Cause

A rerun puts off each call that the last run got past, even through `persist()`. Writes are done again, so the function did run, but later than it was applied.
Files were compared only as a function was applied.

## Fix

They are compared at each checkpoint too. So a job that has changed such a file leaves no salt, and its next run puts no function off.

An edited script can still need a function after a change that came later than the checkpoint. So they are also compared as a function that was put off is sent, and its result then raises, and says how to start afresh.
That comparison leaves out folders, as an ordinary read's does: an import lists the script's folder, and a write's draft may lie there.

Running every such function at once was rejected, since all the work before it would be done again too.

## Tests

`test_a_function_is_not_put_off_until_the_script_has_changed_its_file` and the one after it, in `tests/driver/recovery/test_resuming.py`.
