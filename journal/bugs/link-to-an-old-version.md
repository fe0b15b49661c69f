# `<store>/<name>` led to an older version

Kind: wrong. State: fixed.

Found by the outside check of 212931b.

## How it showed

Of two savers, the earlier set its link last, and xarray then opened the older data. A driver that
was killed just after its commit left the same.

## Cause

The link was set from what the saver had committed, and never looked at again.

## Fix

Whoever sets the link reads the record afterwards, and sets it again until the two agree. Each pass
of repair corrects a link to any other version. A slow saver can still show its own version for the
moment between those two steps.

## Cost

One more read of the record for each save to a folder.

## Tests

`tests/io/store/cases_store.py`: `link_shows_the_current_version_after_two_saves`.
`tests/io/store/test_risks.py`: `test_an_open_mesh_mends_a_link_that_a_dead_driver_left`.
