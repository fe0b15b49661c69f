# The store refuses or wastes where it need not

Kind: promise. State: open.

Found by a model tester.

## How it showed

Loads stop if one rack goes off just as another returns. Full voters or one name's doubt refuse saves that could be made.

## Cause

Each case gives its own. None gives a wrong value, or loses a name's current version.

## What else was tried

No code was tried. If an absent rack kept its votes, racks could restart in turn, but one more machine would stop the store, so it could not be "ok" meanwhile, as that case expects. Four voters cannot be read from two without lowering the read quorum.

## Tests

- `tests/io/store/cases_repair.py`: `restarting_racks_in_turn_stops_loads`
- `tests/io/store/cases_mounts.py`: `full_voters_refuse_a_save_for_which_other_disks_have_room`
- `tests/io/store/cases_commits.py`: `one_names_doubt_stops_the_saves_of_all`
