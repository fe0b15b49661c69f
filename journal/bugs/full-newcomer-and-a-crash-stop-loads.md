# One of a pair cannot load, if the other crashes as they take in a disk that cannot write

Kind: promise. State: fixed.

Found by a tester of the fixes to changes of roster.

## How it shows

A third server was added to a pair, and could write nothing. One of the pair was killed during the change of roster. Every load was then refused, though the other had all the saves. e7555b1 loads them.
Nothing is lost. Adding a machine and running `repair --forget` with both the others cleared it. Forgetting only the one that crashed did not.

## Cause

A change marks each new disk, but this one could not take the mark. So it looks like one that took part and was emptied, and [such reads are refused](disk-missed-the-end-of-a-change.md).

## Fix

A change leaves out a new disk that did not take its mark, if two members remain. That is only the proposer's choice of value, so no voter changes. To undo the refusal would have brought back a wrong answer.

The first try ended the change instead, for its caller to choose again. The test failed, as it needs a proposal to be made.

## Tests

In `tests/io/store/cases_store.py`: `one_of_a_pair_loads_if_the_other_crashes_as_they_take_in_a_full_disk`.
The protocol's model tries a save beside a newcomer that can write nothing, in 7,638 states.
