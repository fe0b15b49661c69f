# An account's first save can go under a mount point

Kind: lost. State: fixed.

Found by a model tester.

## How it showed

A job with no note of the store saved while the drive was not mounted, and the mount then hid that.

## Cause

An empty mount point looks like any new folder.

## Fix

No save begins a store in a folder. See [beginning on purpose](../beginning-on-purpose.md).

## The fix before that

A save begins no store in an empty folder, or just inside one, unless something is mounted there. That takes `skerry store init`. The current folder, a store in it, and a folder that is closed to all but its owner, as those of `mkdtemp` are, need no such step. Nor does `/tmp` itself. A mesh that will need it warns as it opens. It does not raise, since it may never save, and `init` can be run while it works.

## What else was tried

A folder that its group may write to was trusted at first, as the manual told a group to make one. But that is how most mount points for scratch look, so a group now runs `init` too.

A private mount point has the same owner, rights and contents as a folder from `mkdtemp`. To trust only those under the system's temporary folder would refuse `TemporaryDirectory(dir=scratch)`, which our own benchmarks use.
That trust was taken out, as a trial. The case passed, and a save in a `TemporaryDirectory` was refused. The job has no note, the mount is in no table, and the two folders differ only in name, so no rule can refuse one and take the other.

A mount point that has files in it before the mesh opens cannot be told from any other folder.

## Cost

That step, once, for a folder that was made by hand.

## Tests

- `tests/io/store/cases_mounts.py`: `save_under_a_missing_mount_from_an_account_with_no_note`, `save_under_a_mount_point_that_a_group_may_write_to`
- `tests/io/store/test_identity.py`: `test_a_mesh_says_as_it_opens_that_its_store_must_be_begun`
- `tests/io/store/cases_mounts.py`: `save_under_a_mount_point_that_only_its_saver_may_enter`
- `tests/io/store/test_beginning.py`
