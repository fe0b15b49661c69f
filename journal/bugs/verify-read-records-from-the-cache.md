# `verify` read records and manifests from the page cache

Kind: lost. State: fixed.

Found by a model tester.

## How it showed

A bit flipped on a drive, under a cached manifest or record. `verify` and `repair` passed, and the save was lost with the other machine.

## Cause

Only chunks were dropped from the cache before they were checked.

## Fix

`verify`, `repair` and the daily reading first have every disk drop its records and manifests from the cache. So is a folder's `zarr.json` before it is checked.

## Cost

Two more reads of the drive for each name, in those commands.

## Tests

- `tests/io/store/cases_caches_and_upgrades.py`: `verify_reads_a_manifest_from_its_drive`
- `tests/io/store/cases_caches_and_upgrades.py`: `verify_reads_a_record_from_its_drive`
