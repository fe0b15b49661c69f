"""Stores in a folder or a bucket, and the links that show their current versions."""

import contextlib
import logging
import os
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import TypeVar

from skerry.errors import MeshError, StoreError
from skerry.io.store import kinds, mounts
from skerry.io.store.access import Access
from skerry.io.store.base import Store
from skerry.io.store.catalog import Catalog
from skerry.io.store.disks import rights
from skerry.io.store.disks.fleet import Fleet
from skerry.io.store.disks.keys import key_of
from skerry.io.store.disks.link import DiskAddress
from skerry.io.store.disks.stalls import advance, unless_hung
from skerry.io.store.disks.volume import Folder
from skerry.io.store.format.schema import name_in_header
from skerry.io.store.kinds import INSIDE, STAND_IN, Kind
from skerry.io.store.versions import Version
from skerry.system.threads import attended

_log = logging.getLogger("skerry")

_T = TypeVar("_T")
_MOST_OVERTAKINGS = 20  # of one setting of a link; whoever overtakes it sets the link too
_LONGEST_HEADER = 2**16  # bytes of a version's own metadata


class InFolder(Store):
    """Another mesh may make its folder the other kind of store, until this one has saved there."""

    def __init__(
        self, root: str, kind: Kind, addresses: Callable[[], Sequence[DiskAddress]]
    ) -> None:
        self._root, self._kind, self._is_bucket = root, kind, root.startswith("s3://")
        self._has_its_kind = False
        self.where = root
        super().__init__(addresses)

    def locate(self, fleet: Fleet, patience: float = 0.0) -> None:
        if not self._has_its_kind:
            self.check_kind(fleet)
        super().locate(fleet)

    def check_kind(self, fleet: Fleet) -> None:
        if not self._is_bucket:
            look = partial(in_time, kinds.check, self._root, self._kind)
            self._has_its_kind = attended(look, fleet.check)

    def recognise(self, identity: str, catalog: Access) -> None:
        if not (self.identity or self._is_bucket or catalog.founds):
            check = partial(in_time, mounts.check, self._root, identity, self.how_to_begin())
            attended(check, catalog.fleet.check)
        is_new = identity and not self.identity
        super().recognise(identity, catalog)
        if is_new and not (self._is_bucket or catalog.is_dry_run):
            attended(partial(in_time, mounts.remember, self._root, identity), catalog.fleet.check)

    def await_mount(self, catalog: Catalog, name: str) -> None:
        if not self._is_bucket:
            catalog.current_folder(name)  # Only the store's own disks can answer that.

    def found(self, fleet: Fleet, is_asked: bool) -> None:
        if not (is_asked or self._is_bucket):
            attended(
                partial(in_time, kinds.need_parent, self._root, self.how_to_begin()), fleet.check
            )
        if self._kind is Kind.STAND_INS:
            make = partial(in_time, kinds.make_stand_ins, self._root, list(fleet.addresses))
            attended(make, fleet.check)
        elif not self._is_bucket:
            attended(partial(in_time, kinds.make_plain, self._root), fleet.check)

    def check_privacy(self, catalog: Catalog) -> None:
        if not self._is_bucket:
            disks = [catalog.fleet.addresses[disk].where for disk in catalog.answering()]
            attended(partial(in_time, _check_privacy, self._root, disks), catalog.fleet.check)


def _check_privacy(root: str, disks: Sequence[str]) -> None:
    for disk in disks:
        if entry := rights.overrider_of_umask(Path(disk)):
            raise StoreError(
                f"nothing was saved in {root}, as it could be more open than your umask allows: "
                f"another person made {entry}, in a place where anybody may. Give the store a "
                f"folder of your own. If you mean to share that one, give the path of a link of "
                f"your own to it, or call os.umask(0o022) first"
            )


class Shared(InFolder):
    """A folder or a bucket that every machine sees. Keeping it safe is its owner's business."""

    copies = 1

    def __init__(self, root: str, has_one_disk: bool) -> None:
        super().__init__(root, Kind.PLAIN, lambda: [DiskAddress("store", self._where)])
        self.has_one_disk = has_one_disk
        self._where = root if self._is_bucket else f"{root}/{INSIDE}"

    def _keep_up(self, catalog: Catalog, name: str, folder: str | None) -> None:
        """Whoever sets the link last reads the record afterwards, so the link ends up right."""
        for _ in range(0 if self._is_bucket else _MOST_OVERTAKINGS):
            self.publish(name, shown := folder)
            try:
                folder = catalog.current_folder(name)
            except (StoreError, MeshError):  # It is committed, and a repair mends the link.
                return
            if folder == shown:
                return

    def mend_links(self, catalog: Catalog, current: Sequence[Version]) -> None:
        def find_stale() -> list[Version]:
            stale = []
            for version in current:
                with contextlib.suppress(OSError, ValueError):
                    shown = os.path.basename(os.readlink(f"{self._root}/{version.name}"))
                    if shown != version.folder and shown.startswith(key_of(version.name)):
                        stale.append(version)
                advance()
            return stale

        for version in () if self._is_bucket else unless_hung(find_stale):
            self.publish_again(catalog, version.name)

    def publish_again(self, catalog: Catalog, name: str) -> None:
        if not self._is_bucket:
            with contextlib.suppress(StoreError):
                self._keep_up(catalog, name, catalog.current_folder(name))

    def location(self, folder: str) -> str:
        return f"{self._where}/versions/{folder}"

    def publish(self, name: str, folder: str | None) -> None:
        """The link is a convenience that no load relies on. It never replaces anything else."""
        first, is_nested, _ = name.partition("/")
        if not (self._is_bucket or (is_nested and STAND_IN.fullmatch(first))):
            with contextlib.suppress(OSError):
                unless_hung(lambda: _set_copy_aside(Folder(self._root), name))
                versions = f"{INSIDE}/versions"
                unless_hung(lambda: Folder(self._root).link(name, folder, among=versions))


def _set_copy_aside(root: Folder, name: str) -> None:
    """`scp -r` turns a name's link into a folder, which would show that day's version for ever."""
    with contextlib.suppress(OSError, ValueError):  # no link is followed
        header = root.read(f"{name}/zarr.json", memoryview(bytearray(_LONGEST_HEADER)))
        if name_in_header(header) == name:
            _log.warning(
                "skerry: in this store, %r was a copy of a saved version, where a link belongs. It "
                "is now called %r, and may be deleted",
                name,
                root.set_aside(name),
            )


def in_time(function: Callable[..., _T], root: str, *arguments: object) -> _T:
    """Look at a store's folder, which may be on a file system that is stuck."""
    try:
        return unless_hung(partial(function, root, *arguments))
    except StoreError:
        raise
    except OSError as error:
        raise StoreError(f"cannot use the store at {root}: {error}") from None
