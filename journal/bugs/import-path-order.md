# A folder appended to the import path hides an installed package

Kind: wrong. State: fixed.

Found by the outside check of 212931b.

## How it showed

Workers imported an older `physics.py` from a folder at the end of `sys.path`.

## Cause

All the user's folders were put first, wherever they had stood.

## Fix

The driver's order is kept. A worker's own standard library and packages go just before the driver's.

## Cost

None.

## Tests

`tests/cluster/cases_security.py`: `appended_folder_does_not_hide_an_installed_package`.
