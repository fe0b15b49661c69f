# A planted Zarr group learns a private store's attributes

Kind: security. State: partly fixed.

## How it showed

A colleague makes a shared folder look like a consolidated group. A write into that folder brings the group's metadata
up to date, and so copies into it the attributes of every store there that the writer can read.

## Cause

We cannot tell a planted group from a colleague's real one, whose consolidated metadata must follow our write.

## Fix

What lies behind another person's link is left out. A closed store that lies in the folder itself is not: leaving it out
would also hide, with no error, a variable that someone with a strict umask had added to a shared store. The way on is
to change only the written node's entry in a group that lies outside the named store.

## Cost

None.

## Tests

`tests/io/formats/test_publishing.py`: `test_a_planted_link_brings_nothing_into_consolidated_metadata`.
`tests/io/formats/cases_files.py`: `a_planted_group_learns_nothing_of_a_private_store`, which is expected to fail.
