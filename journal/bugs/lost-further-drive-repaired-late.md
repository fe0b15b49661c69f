# A lost further drive was repaired late

Kind: promise. State: fixed.

Found by a model developer, by reading.

## How it showed

Its files kept one copy until the next routine pass, up to five minutes later, or for as long as another machine was restarting.

## Cause

Only a disk that had gone, come or been emptied was cause for a pass.

## Fix

A disk that lacks a drive counts as emptied.

## Tests

`tests/io/store/test_risks.py`: `test_a_lost_further_drive_is_cause_for_a_repair_at_once`
