# A disk of a backup that has been used passed for the store's

Kind: lost. State: fixed.

Found by a model tester, who was trying [the check for disks of a copy](disk-of-a-copy-brought-its-changes.md).

## How it showed

A name was removed in a backup. One of the store's servers was then pointed at the backup's folder. The removal spread, the save was deleted, and `repair` exited with 0.

Two more routes had no case. With the copy's disk moved into place and all servers started together, the save was lost in 2 runs of 19. It was also lost in a store that 444eece had written.

The check also refused a sound store, in two runs of five, that had been moved twice while one disk missed a save and another was away.

## Cause

A seat had only the folder in which it was last written, and only disks that had left theirs were suspected. A seat of 444eece's had none. And any round took the answer of a disk that had started since the survey, and so had not been checked.

## Fix

Before a change, each voter notes the places where it has been, and then where the other voters are (`protocol/copy_detection.py`). A disk of a used copy remembers the others at places where the real ones never were. That needs no majority, and nothing from the real disks' seats, so it also holds for old seats, and where most disks are the copy's. It replaces both earlier rules. Such a disk is still refused only if it has a later record.

`Fleet.run` surveys again before it passes on the answer of a disk that the last survey did not see, or saw at another place. That covers loads and changes of the roster as well as `tidy`.

Suspecting every disk whose folder is unlike the others' was rejected: a store with unlike paths would be refused after any commit that was cut short.

## Cost

Two synced writes of each voter's seat after a founding, a move or the upgrade. A disk from a backup that is older than the store's last move or this upgrade, and is served from a new folder, is refused until its roster is deleted.
A copy that is used under the very same paths, or by 444eece, still leaves nothing to tell it by.

## Tests

- `tests/io/store/cases_operators.py`: `disk_of_a_copy_is_refused_when_it_is_served_where_it_lies`
- `tests/io/store/test_protocol_model.py`: `test_a_copy_is_told_from_a_store_that_has_moved`
- `tests/io/store/test_identity.py`: `test_disks_of_a_copy_are_refused_where_they_lie`, and the three after it
