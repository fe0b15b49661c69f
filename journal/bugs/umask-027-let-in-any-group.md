# The umask 027 let a member of any of one's groups read one's saves

Kind: security. State: fixed.

Found by a reader of the journal, in the entry on [the check that it got past](store-folder-made-by-another.md).

## How it showed

Ann's umask is 027, and her files get a group of her own, so nobody else can read them. Bob made her store's folder first, in a scratch area, and gave it a large group that they are both in. He could read her saves.

## Cause

The check took that umask to let in every group that she is in. It lets in only the one that her files get.

## Fix

Another person's folder passes only if it has the group that a new one of hers would have had in that place, and its maker is in that group. That is her own group, or that of a folder with the set-group-ID bit.
A folder of her own ends the search only if it is closed to every group but her own, as Bob's folder above may have given it his.

## Cost

With the umask 027, a save is now refused in a folder that a colleague has made in a place like `/tmp`, and has opened on purpose to another of one's groups. Only Ann can tell that from a trap,
so the error says to give the path of a link of her own, or to use the umask 022.

## Tests

`tests/cluster/cases_security.py`: `umask_027_lets_in_only_the_group_that_ones_files_would_have`. `no_folder_that_another_made_first_overrides_the_umask` had required that very save to go ahead.
It now requires that of a save in a team's folder, whose group her files get. [A second reader](../readings/constants-and-singletons.md) has checked that change.
