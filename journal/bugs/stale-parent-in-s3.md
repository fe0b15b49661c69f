# A group in S3 went on listing a member's old metadata

Kind: wrong. State: fixed.

Found by a tester, [from reading](../testers.md).

## How it showed

A member of a consolidated group was replaced through a store object of its own. Read through the group, it had its old shape and its new chunks.

## Cause

The groups above a remote store were found only from a URL, and only by `sk.to_zarr`.

## Fix

`io/formats/groups.py` finds them from the store itself. Those that we may write in are claimed and refreshed, as on a file system.

## Cost

Two small requests each time that a replacement looks above its store.

## Tests

`tests/io/formats/test_object_stores.py`: `test_a_group_lists_a_member_that_was_replaced_through_a_store_of_its_own`.
