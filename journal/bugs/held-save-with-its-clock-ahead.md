# A held-up save whose clock is ahead replaces a later one

Kind: lost. State: open.

Found by a model developer, by reading.

## How it showed

A save was held up before it first reached the store. Another of that name began, and returned. The first, whose clock was an hour ahead, then replaced it.

## Cause

A save whose stamp is the highest does not look at the disks' times.

## Fix

No code was tried. In a folder or a bucket that two machines use, none seems possible: they share no steady clock, so the store looks just as if the other save had returned an hour earlier, and must be replaced.

Servers do know that they first heard of the other save after this one began. But so they would if that one had begun earlier and been held up too, as when many savers queue, and to raise then would refuse ordinary work. To tell the two apart, `reserve` would have to say how long its save has waited, which changes the protocol.

## Tests

`tests/io/store/cases_held_saves.py`: `held_save_whose_clock_is_ahead_replaces_a_later_one`. It stands in for the clock and for the hold-up.
