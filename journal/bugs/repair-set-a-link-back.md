# `skerry store repair` set a link back to a replaced version

Kind: wrong. State: fixed.

Found by a tester of the operator's tools.

## How it showed

A mesh saved over a name while `repair` was setting a plain folder's links. xarray then read the old values through `<store>/<name>`, or found nothing there.

## Cause

The command set every link from one listing. It lacked the second look that [savers take](link-to-an-old-version.md).

## Fix

It sets each link as a saver does: it reads the record, sets the link, and reads the record again, until the two agree.

## Cost

The command reads each record twice more.

## Tests

`tests/io/store/test_surroundings.py`: `test_repair_does_not_set_back_a_link_that_a_job_has_moved`.
