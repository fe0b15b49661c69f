# A colleague could have my Zarr or NetCDF write replace, delete or publish my closed files

Kind: lost. State: fixed.

Found by the reader who wrote [this review](../readings/security-fixes.md).

## How it showed

In a group's folder, Bob put a link to Ann's closed store in the draft of her running job, and her workers overwrote
that store. A link of her own, from her home to the group's folder, hid a link of his that it led to. He moved a tree
with a closed folder of hers into a draft, and she published its files. He named one as an interrupted replacement
would, and her append deleted it.

## Cause

Workers wrote to a draft by path. Only the links that a path's own text named were checked. All that lay in a draft or
in litter was taken for ours.

## Fix

- Every link on the way is checked, by the store's `Cursor`.
- A draft's files are written and deleted through the descriptor of their folder, and no link at all is followed there.
- Only chunks are published from an array's draft.
- Clearing up enters no folder that is less open than the one that it is in, as the store's does not.
- Another person's NetCDF file that we may not replace is refused at once, and is not handed to the library by name.
- The workers that fill a NetCDF draft are told the inode of the file that the driver has open, and not of whatever has its name by then.
- After a recovery, a replacement moves its draft's files to new folders, which at first brought them out of a closed folder too. A draft that has one is now refused there.
- [The exception for an owner who is out of the group](store-refused-unusual-rights.md) at first let clearing up into any closed folder of hers. It now holds only for one with the bit that the store sets.

What remains: `mode="w"` deletes all that is in the old store, as xarray's does. A store object of the user's own class
must be given whole keys, so its way is checked just before each write, which a colleague could outrun.

## Cost

A few more system calls for each chunk. Litter stays until the next replacement if its folders were made under
different umasks.

## Tests

`tests/cluster/cases_links.py`: `workers_do_not_write_through_a_link_in_the_draft`,
`own_link_does_not_vouch_for_a_planted_one`, `tree_that_is_moved_into_a_draft_is_neither_published_nor_deleted`,
`append_deletes_no_tree_that_was_moved_into_the_store`, `tree_that_is_moved_into_a_draft_is_not_opened_by_a_recovery`,
`workers_do_not_fill_a_file_that_is_swapped_for_a_netcdf_draft`.
`tests/cluster/cases_security.py`: `failed_write_deletes_no_closed_folder_when_its_owner_is_out_of_the_group`.
