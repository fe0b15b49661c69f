# Opening a folder another way hid every save in it

Kind: lost. State: fixed.

Found by the outside check of 212931b.

## How it showed

A folder of stand-in disks that was opened as `file://`, or by a mesh with `cluster=`, seemed empty,
and its next save hid all the earlier ones for good. Two meshes that were open on an empty folder
made a store each, and later loads gave the older version.

## Cause

`open_store` chose the kind from how the folder was named, once, and `.skerry` then outranked the
stand-in disks.

## Fix

`io/store/kinds.py` tells the kind from the folder alone. The first save claims it atomically, by
making `.skerry` as a folder or, for a moment, as a file. Until then each operation looks again, and
a mesh that has lost the race is refused. A cluster uses stand-in disks without their servers. A
folder that already has both kinds is refused, with the way to part them, and so is one disk of a
store. Escapes in a `file://` URL are decoded, unless the folder exists as it is spelt.

A mesh also looks again whenever its disks are all blank. Its store may have been deleted, and made again as the other kind, and
it used then to say that nothing was saved.

## Cost

The new refusals above. The layout on the disk is unchanged.

## Tests

`tests/io/store/cases_store.py`: `folder_of_stand_ins_keeps_its_saves_when_a_cluster_uses_it`,
`two_meshes_that_open_a_new_folder_share_one_store`. `tests/io/store/test_one_store.py`.
