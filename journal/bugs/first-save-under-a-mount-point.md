# A first save under an empty mount point is hidden by the mount

Kind: wrong. State: open.

Found by the author of [the store's identity](../store-identity.md), and given a case in [its reading](../readings/store-format-2.md).

## How it shows

The store is `/scratch/saves`, and `/scratch` is not mounted, but may be written to. A job that loads nothing saves there, and the save returns.
Once the mount is back, a load gives the older version. The newer one is whole, under the mount point.

## Cause

A first save begins a store wherever its folder's parent exists, so that a newcomer has no extra step. An empty mount point is such a parent.

## What would close it

Requiring `skerry store init` for folders too, at the cost of that step. Refusing an empty parent would refuse every new temporary folder.
Reading `/etc/fstab` would miss mounts that are made by hand, by systemd's units or by a container.

## Tests

`first_save_under_an_empty_mount_point_is_not_hidden_by_the_mount` in `tests/io/store/cases_store.py`, which is expected to fail.
