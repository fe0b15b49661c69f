# A copy under a missing mount is not always noticed

Kind: lost. State: open.

Found by a model tester.

## How it showed

A store was copied to a drive that is mounted over the old files. The mount went under an open mesh, or the old files were on another drive at the same point. A load gave an old version, and a save was hidden once the drive was back.

## Cause

`InFolder.recognise` checks mounts only at the first use. `mounts.check` wants the present mount point to be strictly above the noted one.

## Fix

No code was tried. The first needs the check in every operation. In the second, the note cannot tell another drive at that point from a restore on the same drive.

## Tests

`tests/io/store/cases_copies_left_behind.py`: `open_mesh_notices_that_its_mount_has_left_a_copy` and `missing_mount_is_noticed_though_the_old_drive_is_at_the_same_point`.
