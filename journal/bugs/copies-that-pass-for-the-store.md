# A half-restored store, or a disk of a copy, passes for the store

Kind: lost. State: open.

Found by a model tester.

## How it showed

A job that started while `tar` was restoring a store was told that nothing is saved. A disk from a backup brought a removal that had been made in the backup.

## Cause

A roster does not say which records there are, and a copy has the original's identity.

## What else was tried

No code was tried. In this format the first has the same files as a store after a purge, and the second the same records as one whose `rm` died after one disk. Both of those must go on working. A fix needs a roster that lists its names, and records that say where they were written. The manual now restores under another name, and all disks together.

## Tests

- `tests/io/store/cases_mounts.py`: `job_that_starts_during_a_restore_is_told_that_nothing_is_saved`
- `tests/io/store/cases_mounts.py`: `disk_of_a_copy_brings_the_copys_removal_with_it`
