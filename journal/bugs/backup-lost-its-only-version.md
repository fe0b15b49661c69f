# Opening a backup removed its only whole version

Kind: lost. State: fixed.

Found by a model tester.

## How it showed

An `rsync` was cut short after it had copied a new record, and before the chunks. The first mesh to open the copy removed the older version.

## Cause

Whatever the record did not name was removed, with no look at what it did name.

## Fix

`Retention.collect`, through which every replaced or abandoned version goes, first sees that the current one has its manifest and every file. A saver that has just counted its own files does not look again.

## Cost

A listing of each array before a removal by anybody else. What a dead saver left stays while its name is LOST. Files are checked by size, and not read.

## Tests

- `tests/io/store/cases_backups.py`: `opening_a_backup_clears_away_its_only_whole_version`
- `tests/io/store/test_backups.py`: `test_an_old_version_stays_until_the_copy_of_the_new_one_is_whole`
