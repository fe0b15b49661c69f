# Saves wait while an empty disk is given its records

Kind: hang. State: fixed.

Found by a model tester.

## How it showed

One of three servers was started on an empty drive. With 1,200 names and 10 ms a sync, a save of 72 bytes took 57 s. At 25 ms, two had not returned after 100 s. 444eece waited 81 s.

## Cause

`Voter.install` synced twice for each name, under the disk's lock. `Access.ready` has every save run `membership.change` until each member that answers can vote, and those rounds raised the epoch again and again.

## Fix

These are the seconds of the case's save, with 150 names and 100 ms a sync, on four crowded cores. Each row adds to those above it. The same save takes 2.1 s if the disk has not been emptied.

| Change | Seconds |
|---|---|
| None | Over 30, by arithmetic |
| The drafts of 64 records are synced at once, and their folder once at the end | 11.6, and over 12 |
| A member that has only missed the last change is brought up to date, with no further epoch | 11.9, and twice over 12 |
| Whoever loses a ballot waits for as long as its own attempt took | 8.8 to 11.4 (six runs) |
| A note that changes nothing is not written | 8.9 to 9.9 (three) |
| A server syncs the folders above its records once, and not with every roster | 7.9 to 8.7 (four) |

We had guessed that the names were all of it. After the first change, a trace showed the save and a server's repair outbidding each other for 8 s: each round took 0.4 s, and the pause after a lost one began at 20 ms.

Two other ways were not built. `syncfs` would sync any number of records at once, but also everything else on that file system, such as spill, and it hides errors before Linux 5.8.
And a save could go on without the empty disk, but the loss of one more machine would then stop the store. So a save still waits for the refill, which takes one sync's time for each 64 names.

## Tests

`small_saves_go_on_while_an_empty_disk_is_given_its_records`, in `tests/io/store/cases_refills.py`.
