# Servers wrote under the mount points of missing drives

Kind: lost. State: fixed.

Found by a model tester.

## How it showed

A server, or `skerry up`, started before a drive was mounted. Saves returned, and the mount then hid them. A blank file system in a store's place did the same, and `verify` called a missing drive's chunks LOST.

## Cause

A missing `--data` folder was made again, and no note was kept of its mount. A folder store's note had only the mount point.

## Fix

A further folder that is listed and blank is left alone until its drive is back, and the disk says that it lacks one. Any other blank folder is refused if its mount has changed, or if `/etc/fstab` lists a missing one above it. Notes have the type of file system too.

## Cost

A new drive in an old one's place needs `mkdir -p FOLDER/versions`. A blank file system of the same type still passes for a deleted store.

## What else was tried

Refusing `skerry up` for a missing parent also refused its first start on a new drive. A file system's own number was rejected for the note, since machines that share a home each have their own `/tmp`.

## Tests

- `tests/io/store/cases_mounts.py`: `saves_go_under_the_mount_points_of_further_drives`
- `tests/io/store/cases_mounts.py`: `up_begins_a_second_store_under_a_missing_mount`
- `tests/io/store/cases_mounts.py`: `blank_file_system_in_the_stores_place_passes_for_a_deleted_store`
- `tests/io/store/cases_mounts.py`: `verify_says_lost_for_drives_that_are_only_not_mounted`
- `tests/io/store/test_surroundings.py`: `test_no_store_is_begun_below_a_listed_mount_that_is_missing`
