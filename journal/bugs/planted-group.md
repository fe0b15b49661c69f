# A Zarr group that a colleague left above my store read its attributes, or stopped my writes

Kind: security. State: fixed.

Found by the reader who wrote [this review](../readings/security-fixes.md).

## How it showed

Bob left a `zarr.json` with consolidated metadata in a group's folder. Ann's next replacement of a store there copied
into it the attributes of all her closed stores in that folder. Left in `/scratch`, it made each such write fail.

## Cause

A replacement brings up to date the groups that its store lies in, whoever made them and whoever can read them.

## Fix

In a folder like `/tmp`, another person's metadata makes no group. Elsewhere [a group is told only what its writers could
read anyway](planted-group-reads-private-attributes.md), by modes, groups and access lists. If the store that is written is itself closed to one
of them, the write is refused, as to leave it out would hide a variable from its owner.

## Cost

That refusal, which says to open the store or move it. A closed neighbour no longer causes one.

## Tests

`tests/cluster/cases_links.py`: `planted_group_is_told_nothing_of_a_closed_store`,
`group_that_is_left_in_a_folder_like_tmp_stops_nobody`,
`planted_group_is_told_nothing_of_a_store_that_is_open_to_another_group`.
