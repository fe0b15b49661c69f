# A restored disk that had caught up was taken for a copy's

Kind: promise. State: fixed.

Found by a model tester, who was checking [the fix for copies under the same paths](copy-under-the-same-paths.md).

## How it showed

One of three disks came back from a backup while a second was off, and took a save with the third. The second returned and the third was lost.
Every load and save was then refused, with advice to take away one of the two disks that were left. The disk's folder must have changed since the backup, by an earlier restore or by the upgrade that added inodes to places.

## Cause

The disk that was off remembered the restored one in a folder that the backup knew nothing of. That was meant to show that a copy had run beside the witness.

## Fix

The folder now counts only against a disk which says that it last met the witness from the folder that it is now. One that has become another folder since is judged by its path, as before that fix.

## Cost

If a copy's disks ran without the witness's double, they are judged by their paths too.

## Tests

- `tests/io/store/cases_copies_left_behind.py`: `disk_that_was_restored_twice_and_has_caught_up_is_not_taken_for_a_copy`.
- `tests/io/store/test_protocol_model.py`: `test_a_disk_that_was_restored_while_another_was_off_is_not_taken_for_a_copy`.
