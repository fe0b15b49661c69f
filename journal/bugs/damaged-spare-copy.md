# A damaged spare copy passed `verify`, and then stood in for a lost one

Kind: lost. State: fixed.

Found by a model tester.

## How it showed

A chunk had three copies, one of them damaged. `verify` and `repair` said "ok". After a machine was lost, repair counted two copies and made none, and the next loss took the save.

## Cause

A bad copy was only left out of one count. It stayed, and later counts went by sizes. `repair` also printed a listing by sizes, and so said "ok" of damage that it had just read and could not mend.

## Fix

A version's health counts its bad copies: damaged, of the wrong size, or on a bad sector. Repair removes one once the chunk has all its sound copies. `repair` reports what it has read.

## Cost

`repair` reads a version a second time if it is still unsafe.

## Tests

- `tests/io/store/cases_repair.py`: `damaged_spare_copy_passes_verify_and_then_stands_in_for_a_lost_one`
- `tests/io/store/test_backups.py`: `test_a_bad_spare_copy_is_reported_and_removed`
- `tests/io/store/test_backups.py`: `test_repair_fails_for_damage_that_it_cannot_mend`
