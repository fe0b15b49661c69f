# Served disks gave an older version when opened as a folder

Kind: lost. State: fixed.

Found by a model tester.

## How it showed

Stand-in disks were served for a while, and then opened as a folder again. A load gave the version from before.

## Cause

Names had owners only by way of servers.

## Fix

A folder whose disks have ever been served keeps each person's names.

## Cost

What an earlier release saved there as a folder is `~/name`, if its owner also has that name.

## Tests

- `tests/io/store/cases_mounts.py`: `served_disks_opened_as_a_folder_give_the_older_version`
