"""Telling the Zarr array that a delayed write was meant for from one that has taken its place.

The two may have the same metadata. But the other is in a new folder. Where that cannot be told, it
lacks the *mark*, an empty staged write that we leave in the array until it is filled or the script
ends. The coordinates are compared too, as they may be changed in place. An append changes none of
these.
"""

import atexit
import contextlib
import fcntl
import functools
import hashlib
import json
import os
import posixpath
import threading
from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np
import zarr
from zarr.storage import StorePath

from skerry.io.formats.base import span
from skerry.io.formats.publishing.folders import PATIENCE, UNTOUCHED
from skerry.io.formats.reading import packing
from skerry.io.formats.zarr import stores
from skerry.io.formats.zarr.publish.disk_tree import Disk
from skerry.io.formats.zarr.publish.tree import Tree, chain_to, join
from skerry.system.threads import in_background, in_parallel

_FS_IOC_GETVERSION = 0x80087601
_AT_EXIT = 5.0  # seconds, after which marks are left as litter
_marks: dict[str, Tree] = {}  # those that this process has left, by their keys
_is_exiting = threading.Event()
os.register_at_fork(after_in_child=_marks.clear)


def mark(tree: Tree, folders: Iterable[str]) -> list[str]:
    """It gives the keys of the marks that were needed."""
    keys = []
    for folder in (x for x in folders if _folder_at(tree, x) is None):
        keys.append(key := tree.begin_staged_write(folder, may_be_kept=False))
        _marks[key] = tree
        _sweeper(os.getpid())
    return keys


def has_marks(tree: Tree, keys: Iterable[str]) -> bool:
    return all(tree.version(join(key, UNTOUCHED)) is not None for key in keys)


def unmark(keys: Iterable[str]) -> None:
    if keys := list(keys):
        in_background(_remove_all, keys).join(PATIENCE)


def _remove_all(keys: list[str]) -> None:
    def remove(key: str) -> None:
        with contextlib.suppress(Exception):
            _marks.pop(key).remove(key)

    try:
        in_parallel(remove, keys, 32)
    except RuntimeError:  # no thread could be started
        for key in keys:
            remove(key)


@functools.cache
def _sweeper(_process: int) -> threading.Thread:
    """It waits for the script to end, as Python 3.12 starts no thread by then."""

    def sweep() -> None:
        _is_exiting.wait()
        _remove_all(list(_marks))

    return in_background(sweep)


@atexit.register
def _unmark_at_exit() -> None:
    if _marks:
        _is_exiting.set()
        _sweeper(os.getpid()).join(_AT_EXIT)


class Identities:
    """As they are at one moment. Arrays that share a coordinate have it read only once."""

    def __init__(self, tree: Tree) -> None:
        self._tree, self._coordinates = tree, dict[tuple[str, str, range], object]()

    def of(self, array: Any, region: Sequence[range]) -> list[object]:
        found = [_folder_at(self._tree, array.path)]
        for dim, positions in zip(stores.dimensions_of(array), region, strict=False):
            if (key := (posixpath.dirname(array.path), dim, positions)) not in self._coordinates:
                self._coordinates[key] = dim and self.coordinate(*key, array.metadata.zarr_format)
            found.append(self._coordinates[key])
        return found

    def coordinate(self, group: str, dim: str, positions: range, version: Any) -> object:
        """A member of a tree may have it from a group above."""
        for folder in reversed(chain_to(group)):
            key = join(folder, dim, ".zarray" if version == 2 else "zarr.json")
            if (content := self._tree.read(key)) is not None and b'"shape"' in content:
                place = StorePath(self._tree.reader, join(folder, dim))
                with contextlib.suppress(ValueError):  # it is a group
                    if (array := zarr.open_array(place, mode="r", zarr_format=version)).ndim == 1:
                        return of_labels(array, array[span(positions)])
        return None


def of_labels(coordinate: Any, values: Any) -> object:
    """For some of the stored `values` of a coordinate."""
    return _digest(values), json.dumps(decoding(coordinate.attrs), sort_keys=True)


def decoding(attributes: Any) -> dict[str, Any]:
    """Those that say what a stored number stands for. Only for dates and durations are the units
    among them. Others are labels, which may be corrected."""
    units, dtype = (str(attributes.get(name)) for name in ("units", "dtype"))
    are_times = " since " in units or dtype.startswith("timedelta")
    names = *packing.ATTRIBUTES, *(("units", "calendar") if are_times else ())
    return {name: attributes[name] for name in names if name in attributes}


def _folder_at(tree: Tree, key: str) -> object:
    """An inode's number is soon given out again, but with another generation. None if that is not
    told, as on NFS and overlayfs."""
    if isinstance(tree, Disk):
        with tree.opened(key) as folder, contextlib.suppress(OSError):
            return os.fstat(folder).st_ino, fcntl.ioctl(folder, _FS_IOC_GETVERSION, bytes(8))
    return None


def _digest(values: Any) -> bytes:
    values = np.asarray(values)
    content = values.tobytes() if values.dtype.kind in "biufcmM" else repr(values.tolist()).encode()
    return hashlib.sha256(content).digest()
