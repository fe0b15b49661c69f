# A further drive that had moved was missed at its old path for ever

Kind: promise. State: fixed.

Found by a model tester, by reading.

## How it showed

The disk always said that it lacked a drive. So a lost save was shown as not answering, and the disk had no time to restart before its copies were made again.

## Cause

A disk remembers every further folder, and could not tell that a new one was an old one at another path.

## Fix

A further folder keeps its own path in `.marked`. If it is given at another, and nothing is left at the old one, that is forgotten. A folder that was moved before the upgrade needs its old line deleted from `folders`.

## Tests

`tests/io/store/cases_sick_drives.py`: `further_drive_that_has_moved_is_not_missed_at_its_old_path`.
