# More room can store an array that crowds out the next

Kind: promise. State: open.

## How it showed

With `spill=False`, a program runs under 40 to 64 MiB and is refused under 72 to 88.

## Cause

What was computed from a file, only because there was room, is never given up, since the file may have gone.

## Fix

None has been tried yet, as lost data and wrong answers came first. It could be given up before a refusal, if the file's stamps are unchanged.

## Cost

None yet.

## Tests

Expected to fail, in `tests/plan/cases_bounds.py`: `more_room_stores_an_array_that_crowds_out_the_next`.
