# More room can store an array that crowds out the next

Kind: promise. State: fixed.

## How it showed

With `spill=False`, a program runs under 40 to 64 MiB and is refused under 72 to 88.

## Cause

What was computed from a file, only because there was room, was never given up, since the file might have gone.

## Fix

It is given up as the last thing before a refusal, with a warning, and is then pending, as it would have been under a smaller limit. That is done only if the
driver finds the file's stamps unchanged, no write has been aimed at the file since, and no step on the way has been persisted. Otherwise the refusal stands,
since it is better than a loss.

## Cost

One look at each chunk's stamp, when a batch would be refused. The array then needs its file again.

## Tests

`tests/plan/cases_bounds.py`: `more_room_stores_an_array_that_crowds_out_the_next`.
`tests/plan/test_limit.py`: `test_an_array_from_a_file_makes_way_and_says_so`, `test_it_stays_if_that_could_lose_it`, `test_it_stays_while_its_own_file_is_being_written`.
