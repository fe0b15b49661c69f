# A repair clears the last roster, and then takes the store for unmounted

Kind: promise. State: fixed.

Found by [a reading of the salvage](../readings/stamps-and-lists.md).

## How it shows

Two of three `disks://` servers had lost their rosters, and one was paused for the first 10 or 14 s of `skerry store repair`.
It cleared the last roster, and then said that the disks "no longer hold the store". A second repair brought every save back.

## Cause

Its first look, without that disk, notes which store this is. `Standalone.recognise` then refuses disks that have no roster.

## What a fix needs

None was tried. A repair that clears a roster should forget that it has seen it.

## Tests

Expected to fail, in `tests/io/store/cases_memberships_and_order.py`: `repair_salvages_a_store_though_one_disk_answers_late`.

## How it was closed

Disks with no roster show the identity in their entries, so the store is still recognised. See [store-identity.md](../store-identity.md). The cases above are no longer expected to fail.
