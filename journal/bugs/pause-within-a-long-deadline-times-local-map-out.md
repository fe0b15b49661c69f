# Pause within a long deadline times local map out

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

P21. An ordinary fault: with `deadline=60`, a worker is paused for 33 s, which should fail
nothing.

`local_map`'s default timeout of 25 s counts the time for which the late rank was stopped.

## Fix

For each tick in which a rank is stopped or a machine is silent, the driver tells the agents, who add it to their workers' boards. A `local_map` leaves that time out of its timeout. The mesh's deadline still bounds it.

## Cost

One new message, `Paused`. A pause takes a tick or two to be noticed, so a timeout of a second or two can still come first.

## Tests

`tests/driver/recovery/cases_deadlines.py`: `pause_within_a_long_deadline_times_local_map_out`.
