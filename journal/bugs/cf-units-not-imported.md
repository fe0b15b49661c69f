# A worker does not know the units that cf-xarray has taught Pint

Kind: promise. State: fixed.

Found by the tester who wrote [this review](../readings/units-and-tables.md).

## How it shows

A script imports `cf_xarray.units`, and its function gives Pint or pint-xarray the unit `m s-1`. A worker raises a `TypeError`. e7555b1 does the same.

## Cause

That module puts its own registry in the place of Pint's as it is imported. The function does not name it, so no worker imports it. A worker is sent the registry's units, but not the code that rewrites their spelling.

## What a fix needs

A worker could import it, but would then keep that registry for other scripts' functions too. That was not tried. The function runs if it has `import cf_xarray.units` inside.

## Tests

`unit_in_the_spelling_of_cf_is_understood_by_workers` in `tests/shipping/cases_settings.py`, which is expected to fail.

## How it was closed

For a function that uses Pint, a worker first imports the modules that set up its registry, in the script's order. See [declared imports](../declared-imports.md).
