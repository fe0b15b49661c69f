# Disks of a used backup pass for the store's if they start first

Kind: lost. State: partly fixed.

Found by a model tester.

## How it showed

Two of three disks were put back from a backup in which a name had been removed, and started before the third. The removal spread to it.

## Cause

They note their new places at once, and then no longer seem to have strayed.

## Fix

A seat also notes where its own disk was when it last met each other voter (`met_from`). Starting without the witness does not change that.
To drop the condition instead would have refused an old disk that had only been replaced for a while. The same mistake let in the disks that a move had left behind.
At first a change of roster dropped `met_from`, which `disks_of_a_copy_are_refused_though_they_have_changed_the_roster` showed.

## Cost

About 30 bytes of a seat for each voter. If most disks are put back from other folders, and take a save before the rest start, the two sides are refused until the operator chooses.

## Tests

`tests/io/store/cases_copies_left_behind.py`: `disks_of_a_copy_are_refused_though_they_start_first`.
`test_disks_that_a_move_left_behind_are_refused_though_they_start_first`, and `moved_and_copied` in the model checker.

## Still failing

A model tester of the fix found what follows. No fix has been tried.

- `store_that_has_moved_back_takes_a_disk_from_its_backup` is a needless refusal that the fix brought. The fix stays, as it ended a loss.
