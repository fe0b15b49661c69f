# Two waiting saves lose their order if a later one is saved and removed

Kind: promise. State: fixed.

Found by a tester of the order of saves and of lost rosters.

## How it shows

Two saves of a name were waiting for their workers. A third began later and returned, and the name was removed. The earlier of the two then reached the store first, and stayed current after the later one had returned. e7555b1 does the same.

## Cause

[The removal outranks both places](removal-took-a-waiting-save.md), so the first save to arrive moves above it. The other then finds a save with a higher stamp than its own place, and counts itself replaced.

## What a fix needs

A record would have to keep the place that its save first had, and earlier releases refuse a record with a field that they do not know.
To put that place in the stamp was weighed, and not built: the last part of a stamp is random, so an ordinary save could pass for one that had moved, and lose to an earlier one. To let the removal take both saves would lose them, which is worse.

## Tests

Expected to fail, in `tests/io/store/cases_memberships_and_order.py`: `the_later_of_two_waiting_saves_wins_though_a_third_was_saved_and_removed`.

## How it was closed

Both saves raise, before they write. Neither had returned, so nothing is lost. The case is now `two_waiting_saves_raise_if_a_third_was_saved_and_removed`. The cases above are no longer expected to fail.
