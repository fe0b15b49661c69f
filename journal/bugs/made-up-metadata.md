# One person's made-up metadata ended the store's listing, or forged lines in it

Kind: security. State: fixed.

Found by the reader who wrote [this review](../readings/store-again.md).

## How it showed

On `disks://`, Bob left a `zarr.json` of deeply nested lists, with no record. For the servers' account, `ls`, `verify` and `repair` then ended in a traceback.
With other text there, or in a record's list of disks, they printed lines and terminal codes of his choice, such as that Ann's save was lost.
In a group's folder, the same file in the place of a name's link made Ann's save raise after it had been committed.

## Cause

Records are checked, but the Zarr metadata that names a save whose record is missing was believed, and disks' names were printed as they stood.

## Fix

One function reads that metadata, and a name from it counts only if it has the key of its folder. A disk whose name cannot be printed is taken to be no disk.

## Cost

None.

## Tests

`tests/io/store/test_standalone.py`: `test_what_one_person_writes_neither_ends_nor_forges_a_listing`.
`tests/io/store/test_colleagues.py`: `test_junk_in_the_place_of_a_names_link_does_not_fail_its_save`.
