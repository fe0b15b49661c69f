# Two jobs made one Zarr store in two versions, and one's data was hidden

Kind: lost. State: fixed.

Found by a developer who settled [these suspects](../suspects-writers.md).

## How it showed

Two writes with `mode="a"` both found no store, one with `zarr_format=2` and one with 3. Both returned, and readers saw only version 3.

## Cause

A write compared only the files that it was about to write with what it had first seen. The two versions share none.

## Fix

A write that makes an array or a group is refused if any other kind of metadata has appeared in that folder meanwhile.
A group that is added to a store takes that store's version, where xarray would take its default and so hide the store, or now be refused.

## Cost

Two more lookups for each new array.

## Tests

`tests/io/formats/test_crossed_writes.py`: `test_two_writes_do_not_make_one_store_in_two_versions`, `test_a_group_that_is_added_has_the_version_of_its_store`.
