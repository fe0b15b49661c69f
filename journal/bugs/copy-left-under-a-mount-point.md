# A copy that was left under a mount point passed for the store

Kind: lost. State: fixed.

Found by a model tester.

## How it showed

A store was copied to a new drive, which was mounted over the old files. While that mount was missing, loads gave old versions, and saves went where the mount then hid them.

## Cause

The note of the mount was passed over if the identity was the same, or if a server's folder was not blank.

## Fix

The note has the folder's inode too. If the mount has gone and the folder is another, the store or the server refuses. The inode keeps a container's view of the same folder from counting.

## Cost

Whoever moves a store off its mount, under the same path, deletes the note that the error names. An account with no note is not protected.

## Tests

`tests/io/store/cases_missing_and_hung_mounts.py`: `missing_mount_is_noticed_though_the_store_was_copied_from_under_it`, `servers_notice_missing_mounts_though_their_disks_were_copied_from_under_them`
