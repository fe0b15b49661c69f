"""Finding the kind of tree that a store is, and claiming its nodes across trees."""

import contextlib
import errno
import posixpath
from collections.abc import Iterator, Sequence
from typing import Any

from skerry.errors import StoreError
from skerry.io.formats.zarr import stores
from skerry.io.formats.zarr.publish.disk_tree import Disk
from skerry.io.formats.zarr.publish.object_tree import Objects
from skerry.io.formats.zarr.publish.tree import Tree, chain_to


def tree_of(store: Any) -> Tree:
    root = stores.local_root(store)
    return Objects(store) if root is None else Disk(store, root)


@contextlib.contextmanager
def claimed(tree: Tree, nodes: Sequence[str], outer: Sequence[Any] = ()) -> Iterator[None]:
    """Keep other writers out of these nodes, and out of the groups that hold them.

    `outer` are groups above the store's root. Claims are taken wherever we may write, and in the
    order of their locations, so that two writers never wait for each other.
    """
    with contextlib.ExitStack() as stack:

        def take(own: Tree, folder: str) -> bool:
            try:
                stack.enter_context(own.claimed(folder))
            except OSError as error:
                if not isinstance(error, PermissionError) and error.errno != errno.EROFS:
                    raise
                return False
            return True

        common = posixpath.commonpath(nodes)
        places = [*outer, *(tree.place(folder) for folder in chain_to(common))]
        by_location = {stores.location(place): place for place in places}  # links may join two
        taken = [
            take(tree if place.store is tree.store else tree_of(place.store), place.path)
            for _, place in sorted(by_location.items())
        ]
        if not any(taken) and not all(take(tree, node) for node in sorted(set(nodes))):
            raise StoreError(f"{tree.name_of(common)} cannot be written: permission was denied")
        yield
