# An account's first save can go under a mount point

Kind: lost. State: open.

Found by a model tester.

## How it showed

A job with no note of the store saved while the drive was not mounted, and the mount then hid that.

## Cause

An empty mount point looks like any new folder.

## What else was tried

Requiring `init` at or just inside any empty folder, but for the current one and private ones, passes this case. It also refuses the first save to a group's new folder, which the manual describes, and so failed 20 tests of the store. It was taken out. A mount that `/etc/fstab` lists is now checked.

## Tests

- `tests/io/store/cases_mounts.py`: `save_under_a_missing_mount_from_an_account_with_no_note`
