# A write over a source lost the arrays that were undone or evicted

Kind: lost. State: fixed.

Found by a model tester of the fixes to arrays' ways back.

## How it showed, and why

An array was computed from a file, and then undone by Ctrl-C, or evicted for room. A write of ours over that file left it raising `StoreError`, with no worker lost. Only the stored arrays were copied before the write.

## Fix

The live arrays that were once stored, are pending now, and would read that file are first computed again. One that has no room stays pending, like any that is too large to keep.

To refuse the write would have stopped a job for an array that it may never read. To warn would have left the loss.

## Cost

Such a write runs again the work that the user had stopped, unless the array has been dropped. Each write also looks through the pending values once. Neither was timed.
A second model tester found that [a kept traceback can hold such work](write-runs-what-only-a-traceback-holds.md). A restart loop under 64 MiB, a function that raised and a killed worker did no harm.

## Tests

`tests/driver/recovery/cases_undone_before_a_write.py`: `array_that_ctrl_c_undid_outlasts_a_write_over_its_source` and `array_that_gave_way_outlasts_a_write_over_its_source`.
