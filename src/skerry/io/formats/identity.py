"""Telling the Zarr array that a delayed write was meant for from one that has taken its place.

The two may have the same metadata. But the other is in a new folder. Where there are no folders, it
lacks the *mark*, an empty draft that we leave in the array until it is filled or the script ends.
The coordinates are compared too, as they may be changed in place. An append changes none of these.
"""

import asyncio
import atexit
import contextlib
import fcntl
import hashlib
import os
import posixpath
from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np
import zarr
from zarr.storage import StorePath

from skerry.io.formats import zarrs
from skerry.io.formats.base import span
from skerry.io.formats.folders import UNTOUCHED
from skerry.io.formats.trees import Disk, Tree, chain_to, join

_FS_IOC_GETVERSION = 0x80087601
_TO_UNMARK = 5.0  # seconds, after which marks are left as litter
_marks: dict[str, Any] = {}  # the store of each that this process has left, by its key
os.register_at_fork(after_in_child=_marks.clear)


def mark(tree: Tree, folders: Iterable[str]) -> list[str]:
    """It gives the keys of the marks."""
    keys = []
    for folder in () if isinstance(tree, Disk) else folders:
        keys.append(key := join(tree.begin_draft(folder, may_be_kept=False), UNTOUCHED))
        _marks[key] = tree.store
    return keys


def unmark(keys: Iterable[str]) -> None:
    async def together() -> None:
        deletions = (zarrs.delete_key(store, key) for key, store in stores.items())
        await asyncio.wait_for(asyncio.gather(*deletions, return_exceptions=True), _TO_UNMARK)

    if stores := {key: _marks.pop(key) for key in list(keys) if key in _marks}:
        with contextlib.suppress(Exception):
            zarrs.sync(together())


atexit.register(unmark, _marks)


class Identities:
    """As they are at one moment. Arrays that share a coordinate have it read only once."""

    def __init__(self, tree: Tree) -> None:
        self._tree, self._coordinates = tree, dict[tuple[str, str, range], object]()

    def of(self, array: Any, region: Sequence[range]) -> list[object]:
        found = [self._folder_of(array)]
        for dim, positions in zip(zarrs.dimensions_of(array), region, strict=False):
            if (key := (posixpath.dirname(array.path), dim, positions)) not in self._coordinates:
                self._coordinates[key] = dim and self._coordinate(*key, array.metadata.zarr_format)
            found.append(self._coordinates[key])
        return found

    def _folder_of(self, array: Any) -> object:
        """An inode's number is soon given out again, but with another generation."""
        if not isinstance(self._tree, Disk):
            return None
        with self._tree.opened(array.path) as folder:
            generation = b""
            with contextlib.suppress(OSError):
                generation = fcntl.ioctl(folder, _FS_IOC_GETVERSION, bytes(8))
            return os.fstat(folder).st_ino, generation

    def _coordinate(self, group: str, dim: str, positions: range, version: Any) -> object:
        """A member of a tree may have it from a group above."""
        for folder in reversed(chain_to(group)):
            key = join(folder, dim, ".zarray" if version == 2 else "zarr.json")
            if (content := self._tree.read(key)) is not None and b'"shape"' in content:
                place = StorePath(self._tree.store, join(folder, dim))
                with contextlib.suppress(ValueError):  # it is a group
                    if (array := zarr.open_array(place, mode="r", zarr_format=version)).ndim == 1:
                        return _digest(array[span(positions)]), _epoch(array)
        return None


def _digest(values: Any) -> bytes:
    values = np.asarray(values)
    content = values.tobytes() if values.dtype.kind in "biufcmM" else repr(values.tolist()).encode()
    return hashlib.sha256(content).digest()


def _epoch(array: Any) -> str:
    """Dates are stored as counts since it. Other units are only labels, which may be corrected."""
    return units if " since " in (units := str(array.attrs.get("units"))) else ""
