# A half-restored store passes for the store

Kind: lost. State: fixed.

Found by a model tester.

## How it showed

A job that started while `tar` was restoring a store was told that nothing is saved.

## Cause

A roster does not say which records there are.

## Fix

A folder's roster counts its entries, and is written again whenever it gains one. If the roster is a copy and there are fewer, a name with no record can be neither loaded nor saved, and `verify` fails, until the rest arrive or somebody runs `repair`. That also fails a backup that listed the files before a new name was saved, as `rsync` reads the roster after the records.

A purge leaves the same files, and must not stop new saves. The two are told apart by the roster's times: the store leaves those of modification and change equal, and a copy that keeps dates cannot.

## Cost

A listing and a write of the roster for each new name. A copy that does not keep dates, as `cp -r` does not, is not noticed, nor is one of a bucket or of machines' own disks. A purged store that is then copied, or given other rights, needs one `repair`.

## Tests

- `tests/io/store/cases_mounts.py`: `job_that_starts_during_a_restore_is_told_that_nothing_is_saved`
- `tests/io/store/cases_caches_and_upgrades.py`: `backup_that_passes_its_check_has_one_of_a_jobs_rolling_saves`
