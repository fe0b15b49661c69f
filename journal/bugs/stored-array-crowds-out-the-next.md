# More room can store an array that crowds out the next

Kind: promise. State: fixed.

Found by the outside check of 212931b.

## How it showed

With `spill=False`, a program runs under 40 to 64 MiB and is refused under 72 to 88.

## Cause

What was computed from a file, only because there was room, was never given up, since the file might have gone.

## Fix

It is given up as the last thing before a refusal, with a warning, and is then pending, as it would have been under a smaller limit. That is done only if the
driver finds the file's stamps unchanged, no write has been aimed at the file since, and no step on the way has been persisted. Otherwise the refusal stands,
since it is better than a loss.

At first it was given up even for work that was then refused all the same, so that a refusal could cost an array whose file was removed later.
It now goes only if all that can go would make up the lack. An array that took an exchange, such as an anomaly, goes like any other.

A write straight from a file holds the buffers of both at once. If a shard is about one chunk, storing it first takes less, so a limit under which it
happened to be stored could succeed where a larger one was refused. That schedule is now the last to be tried before a refusal.

## Cost

One look at each chunk's stamp, when a batch would be refused. The array then needs its file again, like any that is pending: if the file is
overwritten, even by Skerry, reading the array raises.

## Tests

`tests/plan/cases_bounds.py`: `more_room_stores_an_array_that_crowds_out_the_next`, `more_room_stores_a_moved_array_that_crowds_out_the_next`,
and `more_room_leaves_a_file_to_be_copied_with_more_buffers`.
`tests/plan/test_limit.py`: `test_an_array_from_a_file_makes_way_and_says_so`, `test_it_stays_if_that_could_lose_it`, `test_it_stays_while_its_own_file_is_being_written`,
`test_it_stays_if_the_work_is_refused_all_the_same`.
