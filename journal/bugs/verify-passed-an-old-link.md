# `verify` passed a link to an old version

Kind: wrong. State: fixed.

Found by a model tester.

## How it showed

A name was saved over during a backup. The copy passed `verify`, and Zarr then read the version before the one that `load` gave.

## Cause

Only `repair` looked at the link.

## Fix

`verify` moves a link that leads to another version of its name, as a commit may be just about to. If it cannot, the name is `AT RISK`.

## Cost

None worth measuring.

## Tests

- `tests/io/store/cases_caches_and_upgrades.py`: `backup_that_passes_its_check_shows_other_programs_the_current_version`
