# A renamed store took a copy's disk

Kind: lost. State: fixed.

Found by a model tester.

## How it showed

After `mv saves archive`, and before the next commit, a backup's disk brought a removal with it, and repair deleted the save.

## Cause

Every disk had moved, so [none was suspected](disk-of-a-copy-brought-its-changes.md).

## Fix

A seat's place names the folder's parent apart from its name. If disks that are now together came from different places, those that are no majority must have no later record than the rest.

## Cost

Disks that are gathered from unlike paths are refused if one alone has a change. The error says how to keep it.

## Tests

- `tests/io/store/cases_moves_and_copies.py`: `disk_of_a_copy_is_refused_by_a_store_that_has_been_renamed`
