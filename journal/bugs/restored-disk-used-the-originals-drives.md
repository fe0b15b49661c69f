# A backup under the store's own path used the store's further drives

Kind: lost. State: fixed.

Found by a model tester.

## How it showed

A first folder was moved aside, and its backup was served in its place, with its own further folders. Repair cleared later saves' chunks from the original's.

## Cause

A copy was told only by the path in its list of folders.

## Fix

The list also has the first folder's [fingerprint](copy-under-a-mount-that-is-not-noticed.md), on a line that earlier releases pass over. A copy that is given copies of the further folders forgets the originals. Any other must be given them by name, once, which is the cost. A list gains that line when its server next starts, so a backup from before then is still told only by its path.

At first a folder that was restored in place then forgot a further drive that was not mounted. A model tester saw that by reading. It is now refused until the drive is named.

## Tests

`tests/tools/cli/cases_stores.py`: `restored_backup_forgets_the_further_drives_though_it_has_the_stores_name`.

## A backup from before the upgrade

A model tester found that a list which 444eece wrote was still believed, as it has no fingerprint. A further folder now gets an empty file once its disk's list has one, and a list without is then a copy's. `backup_from_before_the_upgrade_forgets_the_further_drives_too` shows it.

Another tester found two faults in those changes, both mended: `upgraded_disk_refuses_a_drive_that_has_become_anothers`, a loss, and `restored_first_folder_starts_without_a_further_drive_that_it_is_given`.
