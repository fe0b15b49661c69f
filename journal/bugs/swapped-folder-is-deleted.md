# A colleague could have a write or a look delete your closed folder

Kind: lost. State: fixed.

Found by the reader who wrote [this review](../readings/store-design.md).

## How it showed

Bob may rename what is in a shared folder, but cannot empty Ann's closed folder there. He gave it the name of her Zarr store just after
her write had exchanged that for its draft, and the write deleted it. He gave it the name of a folder that her script had made under `sk.explain`,
and the pretended `os.replace` deleted it.

## Cause

The write saw the change and undid its exchange, which brought the closed folder into its lobby, where all is litter. The look removed a whole tree by its name.

## Fix

What is left in a lobby is deleted only if it is the old store or the draft. Anything else goes back beside the store, as `NAME (moved …)`.
A look removes only the names that it has made, one at a time, and leaves a folder that holds any other.
Its folder of private copies was removed by name a second time, as late as the script's end, when that name could be anybody's. It is removed once.
And it no longer makes a folder beside a hard link that it separates.

## Cost

An explained script that lets a C library fill a new folder, and renames that over its last output, leaves the folder behind.
A writer that is killed between its exchange and its clearing up still leaves the lobby to the next, who cannot tell what is in it.

## Tests

`tests/cluster/cases_security.py`: `zarr_write_deletes_no_folder_that_is_swapped_for_its_store`, `look_deletes_no_folder_that_is_swapped_for_one_of_its_own`,
`look_removes_its_folder_of_copies_only_once`, `look_deletes_no_folder_that_is_swapped_in_as_it_separates_a_hard_link`.
