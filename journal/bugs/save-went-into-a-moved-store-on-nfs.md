# Just after a restore on NFS, a new script saved into the store that had been moved away

Kind: lost. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

An operator renamed a store's folder, and a verified backup into its place. A new script on a machine that had used the store within the last minute loaded from the old folder, and its save lay there too.
An NFS client remembers which folder a name led to. We asked the server again only about a name that was missing, and both folders have the same identity.

## The fix

The whole path is revalidated as a store is opened, and when a process first uses one of its folders. That costs one request to the server for each part of the path.

`test_a_new_mesh_uses_the_backup_that_has_just_taken_its_stores_place`, in `tests/nfs/test_client.py`, which `make nfs` runs.
