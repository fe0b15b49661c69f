# Each checkpoint left a record in the store for ever

Kind: promise. State: fixed.

Found by a developer who settled [these suspects](../suspects-store.md).

## How it showed

Twelve checkpoints of one array left twelve records, and each listing and repair reads them all.

## Cause

Each had a new name, and a removed name keeps its record, which outranks those on stale disks.

## Fix

A mesh uses the names of its removed checkpoints again. So it leaves as many records as it had checkpoints at one time.
A name is used again only once its removal has been settled. A late message of that removal has a lower stamp than the next save, and names only the old version's folder.

## Cost

None.

## Tests

`tests/driver/recovery/test_saved_points.py`: `test_checkpoints_that_come_and_go_do_not_each_leave_a_record`.
