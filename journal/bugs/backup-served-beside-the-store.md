# A disk of a backup that has been used can still pass for the store's

Kind: lost. State: open.

Found by a model tester, who was trying [the check for disks of a copy](copies-that-pass-for-the-store.md).

## How it showed

A name was removed in a backup. One of the store's servers was then pointed at the backup's folder. The removal spread, the save was deleted, and `repair` exited with 0.

Two more routes have no case. With the copy's disk moved into place and all servers started together, the save was lost in 2 runs of 19. It was also lost in a store that 444eece had written.

## Cause

`_need_no_copy` suspects only disks that have moved. By reading, `tidy` also takes records from a disk that has started since its survey, and a seat of 444eece's has no place until it is rewritten.

## Fix

None has been tried. The tester also saw the check refuse a sound store, in two runs of five, that had been moved twice while one disk missed a save and another was away.

## Tests

`disk_of_a_copy_is_refused_when_it_is_served_where_it_lies`. Its control meets the second route now and then.
