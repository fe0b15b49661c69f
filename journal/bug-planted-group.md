# A Zarr group that a colleague left above my store read its attributes, or stopped my writes

Kind: security. State: partly fixed.

## How it showed

Bob left a `zarr.json` with consolidated metadata in a group's folder. Ann's next replacement of a store there copied
into it the attributes of all her closed stores in that folder. Left in `/scratch`, it made each such write fail.

## Cause

A replacement brings up to date the groups that its store lies in, whoever made them and whoever can read them.

## Fix

In a folder like `/tmp`, another person's metadata makes no group. Elsewhere the write is refused if others may write to
such a group, it has a member that is closed to all but its owner, and the umask would leave the copy readable. To leave
that member out instead would hide a variable from its owner.

It is checked once, before the write. A member that is open to some other group, or is moved in later, is still copied.
To refuse by the group alone would also refuse folders that are shared by access lists, whose members' groups differ.

## Cost

That refusal, which says to open the member or move it.

## Tests

`tests/cluster/cases_links.py`: `planted_group_is_told_nothing_of_a_closed_store`,
`group_that_is_left_in_a_folder_like_tmp_stops_nobody`. Still failing:
`planted_group_is_told_nothing_of_a_store_that_is_open_to_another_group`.
