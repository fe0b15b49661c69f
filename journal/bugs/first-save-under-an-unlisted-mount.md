# An account's first save can go under a mount point

Kind: lost. State: partly fixed.

Found by a model tester.

## How it showed

A job with no note of the store saved while the drive was not mounted, and the mount then hid that.

## Cause

An empty mount point looks like any new folder.

## Fix

A save begins no store in an empty folder, or just inside one, unless something is mounted there. That takes `skerry store init`. The current folder, a store in it, and a folder that is closed to all but its owner, as those of `mkdtemp` are, need no such step.

## What else was tried

A folder that its group may write to is trusted too. Refusing it was tried twice. It has the same rights and contents as the new folder that the manual tells a group to make, so that refuses the group's first save, and failed the tests of shared folders.

A mount point that has files in it before the mesh opens cannot be told from any other folder.

## Cost

That step, once, for a folder that was made by hand.

## Tests

- `tests/io/store/cases_mounts.py`: `save_under_a_missing_mount_from_an_account_with_no_note`

## Still failing

- `tests/io/store/cases_mounts.py`: `save_under_a_mount_point_that_a_group_may_write_to`
