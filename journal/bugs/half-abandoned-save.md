# A repair that could not give a silent save up doomed it

Kind: promise. State: open, but only for a disk that fails within one round of messages.

Found by [a check of the promises](../promise-checks.md), with seed 11102. It was there at 1df7273.

## How it showed

A driver was suspended in a save for 21 s, while one of three disks was full, and a repair ran. On waking, the save raised that it could not be sure.
Two sound disks should have been enough (P47). Nothing was lost. A dead disk has the same effect as a full one.

## Cause

To give a save up, every voting disk must promise not to take it. Two did and the third could not, so the repair stopped there.
The two then refused the commit. With no word from the third, the save could not learn that it had lost either, and so could not start again.

## Fix

Every disk must first take a reservation of the save's own stamp, which is a write that binds nobody. If one cannot, none is asked to promise.

Starting the save again was rejected: the third disk might hold the first attempt, and one value could then be current twice, with another between.

## Cost

One more round for each save that is given up. A disk that fails between the two rounds can still cause this refusal.

## Tests

`tests/io/store/test_abandoning.py`. For what is left, `tests/io/store/cases_abandoning.py`: `a_silent_save_commits_though_a_disk_fails_as_it_is_being_given_up`.
