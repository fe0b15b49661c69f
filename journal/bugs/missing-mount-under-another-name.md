# A missing mount went unnoticed under another name for the store

Kind: wrong. State: fixed.

Found by a tester, in [the reading of mounts](../readings/files-mounts-and-pilots.md), after [the first fix](first-save-under-a-mount-point.md).

## How it showed

A store was saved to as `scratch/a`. With the mount gone, a save to `link/a`, where `link` led to `scratch`, began a new store that the mount then hid.

## Cause and fix

The note was kept under the path as it was given. There is now one under the real path too, and both are checked. Both are needed, since the link may itself be on the missing mount.

## Tests

`a_missing_mount_is_noticed_under_another_name_for_the_store`, in `tests/io/store/cases_store.py`.
