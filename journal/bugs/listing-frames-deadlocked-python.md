# Listing the threads' frames could deadlock the script

Kind: hang. State: fixed.

Found by a run of `test_a_death_is_reported_while_an_old_checkpoints_record_hangs` that never ended.

## How it showed

After a worker died, every thread of the driver waited for Python's lock, and even the test's own time limit did nothing. One thread was in `sys._current_frames()`.

## Cause

Python 3.11.7 may collect garbage inside that call, while it holds the lock on its list of threads. Freeing a `threading.local` takes the same lock. A bare loop shows it with no Skerry.

## Fix

All four callers go through `threads.current_frames`, which pauses the collector.

## Tests

`tests/driver/recovery/test_foreign_code.py`: `test_looking_at_the_threads_ends_though_a_collection_is_due`.
