# A first save under an empty mount point is hidden by the mount

Kind: wrong. State: fixed.

Found by the author of [the store's identity](../store-identity.md), and given a case in [its reading](../readings/store-format-2.md).

## How it shows

The store is `/scratch/saves`, and `/scratch` is not mounted, but may be written to. A job that loads nothing saves there, and the save returns.
Once the mount is back, a load gives the older version. The newer one is whole, under the mount point.

## Cause

A first save begins a store wherever its folder's parent exists, so that a newcomer has no extra step. An empty mount point is such a parent.

## Options

Requiring `skerry store init` for folders too, at the cost of that step. Refusing an empty parent would refuse every new temporary folder.
Reading `/etc/fstab` would miss mounts that are made by hand, by systemd's units or by a container.

## The fix

A note at home says which identity each folder store had, and which mount it was on. If both differ now, the store is refused until `skerry store init` says that this is the place.
That works in either order: the mount has gone, or has come to hide a save. A deleted store is on the same mount, and so is begun again with no step, and a store that was moved whole keeps its identity.
Remembering only the identity, as SSH does for hosts, would have refused every `rm -r saves`.

The note protects the person who saved. Someone with no lasting home has none, and a colleague who loads is not told of a save that went astray.

## Tests

`first_save_under_an_empty_mount_point_is_not_hidden_by_the_mount` and `a_mount_that_hides_a_save_is_reported_until_its_store_is_chosen`, in `tests/io/store/cases_store.py`.
