# Threads lost updates in `np.add(times, ..., out=, where=)`

Kind: wrong. State: fixed.

Found by a model developer, who followed a lead.

## How it showed

Four threads each added to their own element of one array of durations, and some additions vanished.

## Cause

For times, `out` was read by one operation and written by the next, so another thread's write could fall between them.

## Fix

One `copyto` of the ticks does both.

## Cost

None.

## Tests

`test_threads_that_write_different_times_lose_nothing` in `tests/api/test_numpys_ways.py`.
