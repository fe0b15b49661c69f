# The store refuses or wastes where it need not

Kind: promise. State: partly fixed.

Found by a model tester.

## How it showed

Loads stop if one rack goes off just as another returns. Full voters or one name's doubt refuse saves that could be made.

## Cause

Each case gives its own. None gives a wrong value, or loses a name's current version.

## Fix

A server with a rack, whose own seat says that it votes, surveys the others before it listens, and rejoins the roster if it has been left out (`returning.py`). That is the usual change of the roster, which the model checker covers, and the read quorum is as it was. The history no longer waits for the votes of a rack that was switched off.

It still waits for one that was paused, cut off or emptied, as its servers either do not start anew or do not know that they voted. A node's disk does not rejoin so either, since its head may not list it yet. Those have no case. No code was tried for full voters or for one name's doubt.

## Cost

Such a server starts about 8 s later if another disk is silent.

## What else was tried

If an absent rack kept its votes, racks could restart in turn, but one more machine would stop the store, so it could not be "ok" meanwhile, as that case expects. Four voters cannot be read from two without lowering the read quorum.

## Tests

- `tests/io/store/cases_repair.py`: `restarting_racks_in_turn_stops_loads`

## Still failing

- `tests/io/store/cases_mounts.py`: `full_voters_refuse_a_save_for_which_other_disks_have_room`
- `tests/io/store/cases_commits.py`: `one_names_doubt_stops_the_saves_of_all`
