# Others could read or delete saves that were closed to them

Kind: security. State: fixed.

Found by the outside check of 212931b.

## How it showed

A `--data` folder that was removed under its server was made again with mode 755, or by anybody who came
first, and repair filled it. A folder with an access list had its saves made writable by the whole group.

Siblings: a stand-in disk that was made again took the umask of whoever repaired it, what root made in a
person's store was root's, and root accepted a `--data` folder of another's.

## Cause

A `--data` folder was checked once, by name. Rights were copied from the mode alone, whose group bits are an
access list's mask.

## Fix

A node's disk checks at every use, on the descriptor, that its folder is its own, closes it if need be, and
makes everything in it closed. Elsewhere `disks/rights.py` makes each entry closed, and then gives it the
group, mode and access list of the folder that it is in. A new stand-in disk follows the others, and what root
makes goes to the folder's owner.

## Cost

A disk whose `--data` folder belongs to another account counts as absent, and its server will not start, even
as root. In a folder like `/tmp`, a `.skerry` that another person made is not written to, unless the umask lets anybody write.

## Tests

`tests/cluster/cases_security.py`: `emptied_disk_stays_private`, `server_does_not_fill_a_folder_of_anothers`,
`access_list_does_not_open_a_store_to_the_group`. `tests/io/store/test_colleagues.py`: those on access lists,
root, stand-in disks and folders that another made first.
