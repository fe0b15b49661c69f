# A recovery was now and then refused for want of memory

Kind: promise. State: fixed.

Found by a test that failed in CI.

## How it showed

`replay_of_a_job_that_waited_between_steps_fits_its_limit` failed once in CI. A copy of it failed in 2 runs of 16, and in 6 of 12 with the garbage collector off. At 8863be6 it passed all 16.

## Cause

Once a mesh has failed, a thread looks in the others' stacks for calls to break into. A new part of it kept `sys._current_frames()` in a variable, and so its own frame.
That cycle held the main thread's frames, and with them a value that the replay had to free. The search for busy threads before a sample had the same cycle, and held its callers' arrays.
So did `opens_for_a_client`, whenever xarray chunked a file, through a generator that began at its own frame.

## Fix

All three leave out their own frame. Nobody looks at the stacks during a replay, since even a short look could hold a value at the wrong moment.

Computing a delayed write under a Dask `Client` still keeps its arrays until the collector runs, as it did at 212931b. No promise was seen to break by that.

## Cost

A call that hangs on another thread during a replay is broken into only once that has ended.

## Tests

tests/driver/recovery/test_foreign_code.py: `test_looking_at_the_threads_keeps_no_array_alive`, `test_nothing_looks_at_the_stack_of_a_replay`, `test_opening_a_file_keeps_none_of_the_callers_arrays_alive`.
