# A restore that had yet to bring its roster said that nothing is saved

Kind: wrong. State: fixed.

Found by a model tester.

## How it showed

`cp -a` had brought some records and nothing else. Other names gave `FileNotFoundError`.

## Cause

A load made a new roster, which counted only the records that had arrived.

## Fix

Only `repair` makes one where there are no versions at all. If the versions came first, a name without its record was refused already.

## Tests

`tests/io/store/cases_missing_and_hung_mounts.py`: `half_restored_store_is_refused_though_its_roster_is_yet_to_come`
