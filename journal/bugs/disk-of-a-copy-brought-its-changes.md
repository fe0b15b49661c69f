# A disk of a copy brought the copy's changes with it

Kind: lost. State: fixed.

Found by a model tester.

## How it showed

A name was removed from a backup. One disk of that was later put back in the store, which then cleared the name away.

## Cause

A copy has the original's identity, so its higher stamp won.

## Fix

A seat says in which folder it was last written. If some disks have moved since, and at least as many have not, a survey compares their records. It refuses the store if the moved have a later one, and says how to keep or drop that. The step only refuses, and writes nothing. Giving a copy a new generation was rejected, as a backup that had only been opened could no longer be put back.

## Cost

Until the next commit after a disk has moved, each operation lists the records. A copy that is used under the very same paths, on other machines, cannot be told.

## Tests

- `tests/io/store/cases_mounts.py`: `disk_of_a_copy_brings_the_copys_removal_with_it`
- `tests/io/store/test_identity.py`: `test_a_disk_that_was_saved_to_elsewhere_is_refused_until_somebody_chooses`
