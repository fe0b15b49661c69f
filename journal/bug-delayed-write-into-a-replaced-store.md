# A write with `compute=False` fills a store that has replaced its template

Kind: lost. State: open.

## How it showed

In [a check of the promises](promise-checks.md) at 8863be6 (seed 6008), one script made a Zarr template, and another replaced the store and returned.
The first then computed its write, which returned too, in all 13 plays. Its values took the place of the other's, under the other's coordinates.
It is refused only if the chunks or the encoding differ. A NetCDF template that has been replaced is always refused.

## Cause

From reading: the write learns which store it is in only when it is computed, and not when its template is made.

## Fix

None yet.

## Cost

None.

## Tests

`tests/history/cases_found.py`: `delayed_write_does_not_fill_a_store_that_replaced_its_template`.
