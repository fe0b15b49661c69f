# One of a pair cannot load, if the other crashes as they take in a disk that cannot write

Kind: promise. State: open.

Found by a tester of the fixes to changes of roster.

## How it shows

A third server was added to a pair, and could write nothing. One of the pair was killed during the change of roster. Every load was then refused, though the other had all the saves. e7555b1 loads them.
Nothing is lost. Adding a machine and running `repair --forget` with both the others cleared it. Forgetting only the one that crashed did not.

## Cause

A change marks each new disk, but this one could not take the mark. So it looks like one that took part and was emptied, and [such reads are refused](disk-missed-the-end-of-a-change.md).

## What a fix needs

A change would have to leave out a new disk that did not take its mark. That alters the protocol, and was not tried. To undo the refusal would bring back a wrong answer, which is worse.

## Tests

Expected to fail, in `tests/io/store/cases_store.py`: `one_of_a_pair_loads_if_the_other_crashes_as_they_take_in_a_full_disk`.
