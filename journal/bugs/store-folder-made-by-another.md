# A store's folder that someone else made first counted as shared

Kind: security. State: fixed.

Found by the reader who wrote [this review](../readings/store-design.md).

## How it showed

Ann, whose umask is 077, names a new folder in a scratch area as her store. Bob has made it first, and left it open to all. He could read her saves.
So he could by opening it to a group or by an access list, by making a folder above it, or by making `.skerry` in a group's folder with the sticky bit.

## Cause

A store is as open as its folder, whatever the umask, since that is how a group shares one. Bob's folder is just what he would have made to share a store with her.

## Fix

Only Ann can tell the two apart, so she is asked. Once the store is founded, and before a save writes anything, `rights.overrider_of_umask` looks at the way
to each disk. If it passes an entry that another person made in a folder with the sticky bit, where one of her own would have followed her umask, the save
is refused. It goes ahead if her umask lets others read, or lets groups read and the entry has [the one that her files would get](umask-027-let-in-any-group.md), if a folder of her own below that entry keeps him out, or if she comes by a link of her own.

## Cost

A new refusal, for saves and checkpoints, also where such a folder was shared on purpose: the error says to make a link, or to use the umask 022.
Folders that root made, and those in a group's or a person's folder, are shared as before. Loads are not affected.

## Tests

`tests/cluster/cases_security.py`: `store_folder_that_another_made_first_is_not_taken_for_shared`, `no_folder_that_another_made_first_overrides_the_umask`.
