# A disk from before a move stops the store, outside its newest folder

Kind: promise. State: open.

Found by a model tester.

## How it showed

A store was backed up and moved. One disk was then restored to its first path, and every load was refused, which 444eece does not do.
Another model tester found the same with no move, for a disk that was backed up under 444eece and restored at another path.

## Cause

The seats and places are just those of [a used backup beside one of the store's own disks](backup-served-beside-the-store.md), with the names of the two sides exchanged.

## Fix

None seems possible without bringing that loss back.

For the second, a disk that has noted no company was tried as no witness. The model checker then let a used copy's disks pass for the store's, and so did `test_disks_of_a_copy_are_refused_where_they_lie`, whose seats are the same as these. That is a loss, so it was undone.

## Tests

`tests/tools/cli/cases_stores.py`: `moved_store_takes_a_disk_from_a_backup_that_was_never_served`.
`tests/io/store/cases_moves_and_old_backups.py`: `disk_backed_up_before_the_upgrade_is_restored_on_another_drive`.
