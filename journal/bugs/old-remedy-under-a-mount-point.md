# An empty `versions` under a mount point passed for a new drive

Kind: lost. State: fixed.

Found by a model tester.

## How it showed

`mkdir -p FOLDER/versions` had been run before the drive was mounted. When the mount was later missing, the server started there, and its chunks were hidden once the drive was back.

## Cause

That command declares a new drive, so such a folder's mount was not checked. Checking it always had refused real new drives.

## Fix

It declares one only if it was run after the mount was noted.

## Tests

`tests/io/store/cases_restored_disks.py`: `further_drive_is_missed_though_its_mount_point_has_an_empty_versions`.
