# A colleague was told that nothing is saved, when the store had lost its records

Kind: wrong. State: fixed.

Found by a tester of the operator's tools.

## How it showed

Ann shared a name with Bob, and every disk then lost its roster, or that name's record. Ann's load said so. Bob's said that nothing was saved, and so did his `verify`.

## Cause

A damaged store is told from a new one by its chunks, and a disk shows a guest only his own.

## Fix

A guest also asks each disk for the keys that have chunks. The list of entries shows him those keys already, while the records are sound.

## Cost

Servers answer one more request, `keys`. Earlier ones refuse it, so the bug remains until they are upgraded.
A guest's listing, or his load of a name that he cannot find, takes one more round, and that load also reads the list of entries.

## Tests

`tests/io/store/test_standalone.py`: `test_a_colleague_is_told_of_lost_records`.
