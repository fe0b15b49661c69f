# A repair that could not give a silent save up doomed it

Kind: promise. State: fixed.

Found by [a check of the promises](../promise-checks.md), with seed 11102. It was there at 1df7273.

## How it showed

A driver was suspended in a save for 21 s, while one of three disks was full, and a repair ran. On waking, the save raised that it could not be sure.
Two sound disks should have been enough (P47). Nothing was lost. A dead disk has the same effect as a full one.

## Cause

To give a save up, every voting disk must promise not to take it. Two did and the third could not, so the repair stopped there.
The two then refused the commit. With no word from the third, the save could not learn that it had lost either, and so could not start again.

## Fix

Every disk must first take a reservation of the save's own stamp, which is a write that binds nobody. If one cannot, none is asked to promise.

That left a disk that fails between the two rounds, and a repair that is killed after its promises, which dooms a save even in a folder.
Starting the save again was at first rejected: the third disk might hold the first attempt, and one value could then be current twice, with another between.

But a second attempt takes the very next stamp, which is above the repair's ballot and below every other save's. So a commit that fails only for promises is now written once more, under that stamp.
If it cannot have it, since a later save is being given up too, or if it fails in any other way, the save raises that it cannot be sure, as before. The first attempt may still become current.

Rejected on paper: the save outbids the repair for the same chunks, as Paxos would. If one disk then forgets its promise, the repair can still settle, and removes the chunks of a save that has returned.

## Cost

One more round for each save that is given up. A save that was barred is written twice, and needs room for both until it commits. Nothing on disk or in the messages has changed.

## Tests

`tests/io/store/test_abandoning.py`, and in `tests/io/store/cases_abandoning.py`, `a_silent_save_commits_though_a_disk_fails_as_it_is_being_given_up`.
The protocol's model tries the second attempt beside a cleaner, in 15,901 states on two disks and 338,466 on three.
