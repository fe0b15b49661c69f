# One missed call ends the start of a machine that is only slow

Kind: promise. State: fixed.

Found by a test that failed under load.

## How it showed

On a swamped computer, a test's first mesh on Ray failed with "did not start in 20 s: paused, cut off or lost". Its logs were gone, so
the cause below was found by reading, and may not be the one that struck there.

## Cause

A machine that is late is waited for while Ray answers on it. It was called at every look, and a single call that took over 2 s ended the wait.

## Fix

One that has answered may miss calls for 10 s. One that misses the first call is still given up, so that a cut is reported in time.

## Cost

A machine that is lost after it has been late for 20 s is reported up to 10 s later.

## Tests

`tests/cluster/test_lab.py`: `test_a_machine_that_is_slow_to_start_may_miss_a_call`.
