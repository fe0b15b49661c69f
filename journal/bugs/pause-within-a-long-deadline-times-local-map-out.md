# Pause within a long deadline times local map out

Kind: promise. State: open.

Found by a model tester who wrote none of the library.

## How it shows, and why

P21. An ordinary fault: with `deadline=60`, a worker is paused for 33 s, which should fail
nothing.

`local_map`'s default timeout of 25 s counts the time for which the late rank was stopped.

## What has been tried

No fix is in the library.

## Tests

`tests/driver/recovery/cases_deadlines.py`: `pause_within_a_long_deadline_times_local_map_out`.
