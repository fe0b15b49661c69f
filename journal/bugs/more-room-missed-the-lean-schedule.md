# More room could miss the schedule that fits

Kind: promise. State: fixed.

Found by the outside check of 212931b.

## How it showed

With `spill=False`, a program ran under 9 to 12 MiB and was refused under 13.

## Cause

The planner tried the schedules for the limit, half of the room and a quarter of it. The lean one appears only under a limit smaller than one temporary.

## Fix

Before it refuses, it also tries the schedule for a limit of 1 MiB, which does not depend on the room.

## Cost

One more plan before each refusal with `spill=False`.

## Tests

`tests/plan/cases_bounds.py`: `more_room_misses_the_lean_schedule`.
