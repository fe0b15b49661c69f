# A pair of disks is refused if one is from between two salvages

Kind: promise. State: fixed.

Found by [a reading of the salvage](../readings/stamps-and-lists.md).

## How it shows

A store of two `disks://` servers was salvaged, one disk was copied, and the store was salvaged again and saved to. With the copy put back, loads said that the disks belong to different stores.
That happened whenever the first salvage's random name was the lower. No save was lost.

## Cause

`salvaging.drop_old_rosters` takes the salvaged store with most disks for the later one. Here each has one.

## What a fix needs

None was tried. Each salvaged store should be tried in turn. Delete `records/roster` on the old disk.

## Tests

Expected to fail, in `tests/io/store/cases_memberships_and_order.py`: `pair_loads_though_one_disk_is_from_between_two_salvages`.

## How it was closed

A salvage keeps the identity, and goes on to a higher epoch than the last one did. See [store-identity.md](../store-identity.md). The cases above are no longer expected to fail.
