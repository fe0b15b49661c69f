"""What the disks have of many versions, learnt by a few large requests."""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

from skerry.io.store.catalog import Catalog
from skerry.io.store.format.manifest import Saved
from skerry.io.store.versions import Version, in_batches


class Listing(NamedTuple):
    """Of one array's folder, on every disk."""

    heard: frozenset[str]  # the disks that said what they have
    sizes: dict[str, dict[str, int]]  # of the files, on each that may have any


Inventory = Mapping[str, Listing]  # by the array's folder


def listing_of(catalog: Catalog, saved: Saved, inventory: Inventory) -> Listing:
    """The disks are asked, unless it is in the inventory."""
    if saved.folder in inventory:
        return inventory[saved.folder]
    sizes = catalog.disk_pool.ask(catalog.answering(), "sizes", saved.folder)
    return Listing(frozenset(sizes), sizes)


def take(catalog: Catalog, listed: Sequence[Version]) -> Iterator[tuple[list[Version], Inventory]]:
    """The versions with their arrays, in order, and as many at a time as take little memory."""
    held = catalog.disk_pool.ask(catalog.answering(), "versions") if listed else {}
    disks_of = defaultdict[str, list[str]](list)
    for disk, folders in held.items():
        for folder in folders:
            disks_of[folder].append(disk)
    for batch in in_batches(listed):
        versions, inventory = catalog.open_all(batch), dict[str, Listing]()
        asked, heard = defaultdict[str, list[tuple[str]]](list), frozenset(held)
        known = {version.folder for version in batch}  # A successor is later than `held`.
        for version in (x for x in versions if x.folder in known):
            for saved in version.arrays.values():
                inventory[saved.folder] = Listing(heard, {})
                for disk in disks_of[version.folder]:
                    asked[disk].append((saved.folder,))
        for disk, answers in catalog.disk_pool.ask_many("sizes", asked).items():
            for (folder,), sizes in zip(asked[disk], answers, strict=True):
                if sizes is None:  # It may only have been too long to go with the others.
                    inventory.pop(folder, None)
                elif folder in inventory:
                    inventory[folder].sizes[disk] = sizes
        yield versions, inventory
