# A planted Zarr group learns a private store's attributes

Kind: security. State: fixed.

Found by a developer who settled [these suspects](../suspects-writers.md).

## How it showed

A colleague makes a shared folder look like a consolidated group. A write into that folder brings the group's metadata
up to date, and so copies into it the attributes of every store there that the writer can read.

## Cause

We cannot tell a planted group from a colleague's real one, whose consolidated metadata must follow our write.

## Fix

All the metadata that we write passes through `io/formats/discretion.py`. If someone else may write in a group's folder, or in any on the way to a member, and
could read our new file there, then an entry changes only if they could read the member's own file. Otherwise it stays as it
was, or stays out, so nothing that was listed is hidden. That file is opened, judged by its descriptor and compared with
the entry, so it does not help to swap folders. What we were asked to write into the named store is always listed, unless a link leads to its metadata.
The first version looked only at who may write in the group's own folder, and believed all beneath the node that was written. A colleague who
could write in one member, or who faked a swap that was cut off, then learnt the attributes through a `zarr.json` that was a link.
A closed store that he has moved into the very node that we write is still listed.

Metadata that is itself another person's link to a closed file is not rewritten.

## Cost

In a folder that others may write to, each entry that changes is read twice. A closed member that nobody had listed stays unlisted.

## Tests

`tests/io/formats/test_publishing.py`: `test_a_planted_link_brings_nothing_into_consolidated_metadata`.
`tests/io/formats/cases_files.py`: `a_planted_group_learns_nothing_of_a_private_store`. `tests/cluster/cases_links.py`:
`planted_group_is_told_nothing_however_it_is_written_to`, `metadata_that_is_a_planted_link_is_not_copied`,
`closed_member_of_a_common_store_stays_listed`. `tests/cluster/cases_security.py`: `link_in_a_common_store_learns_nothing_of_a_private_one`.
