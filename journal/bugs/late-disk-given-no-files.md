# A disk that first answered as a save began was given no files

Kind: promise. State: fixed.

Found by a model developer, who looked for why `test_a_save_goes_around_a_disk_that_takes_nothing_for_a_while` had once failed under load.

## How it showed

In that run a disk was given no files. This cause gives the same signs, but that run cannot be had again. No copy was missing.

## Cause

A save measures the disks' room before it reserves its commit ID, and chooses disks afterwards. One that had not answered the first time counted as full.

## Fix

Such a disk is asked for its room again.

## Tests

`tests/io/store/test_racks.py`: `test_a_disk_that_first_answers_as_a_save_begins_is_given_its_share`.
