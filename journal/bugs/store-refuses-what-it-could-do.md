# The store refuses or wastes where it need not

Kind: promise. State: open.

Found by a model tester.

## How it showed

Loads stop if one rack goes off just as another returns. Full voters or one name's doubt refuse saves that could be made.

## Cause

Each case gives its own. None gives a wrong value, or loses a name's current version.

## What else was tried

In 2b0399b6 a restarted server with a rack rejoined the roster before it listened. The case passed alone, and in nine of ten runs at once on four busy cores. In the tenth a load was still refused, and the cause was not found, so that was undone. Two guesses: each of a rack's two servers needs the other to listen once it is a voter, and they tried for only about 3 s; or a repair took the vote away again. It also did nothing for a rack that was paused, cut off or emptied, or that runs `skerry node`.

No code was tried for the other two cases. If an absent rack kept its votes, racks could restart in turn, but one more machine would stop the store, so it could not be "ok" meanwhile, as that case expects. Four voters cannot be read from two without lowering the read quorum.

## Tests

- `tests/io/store/cases_repair.py`: `restarting_racks_in_turn_stops_loads`
- `tests/io/store/cases_mounts.py`: `full_voters_refuse_a_save_for_which_other_disks_have_room`
- `tests/io/store/cases_commits.py`: `one_names_doubt_stops_the_saves_of_all`
