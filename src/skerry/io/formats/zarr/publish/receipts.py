"""Carrying on a write that was killed, under `resume=`.

Each worker keeps a *receipt* for every chunk that it has written, in the staged write. Receipts are
filed under a digest of all that decides the chunks' values. A later write with the same digest
takes over each chunk that still matches its receipt, and computes only the others. So nothing need
have been synced. See journal/resumed-writes.md.
"""

import contextlib
import functools
import posixpath
import threading
import time
import zlib
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import msgspec

from skerry.io.formats.publishing.folders import NEW, RECEIPTS, STAGED_WRITE
from skerry.io.formats.zarr import groups
from skerry.io.formats.zarr.publish import trees
from skerry.io.formats.zarr.publish.disk_tree import Disk
from skerry.io.formats.zarr.publish.leases import LEASES
from skerry.io.formats.zarr.publish.staging import StagedStore
from skerry.io.formats.zarr.publish.tree import Tree, is_ours, join
from skerry.system import borrowed_threads

_LEAST_GAP, _SHARE = 0.25, 0.02  # between a worker's filings: seconds, and a share of its time
Receipt = tuple[int, int] | None  # a chunk's size and checksum. It is None for a blank chunk


class Order(NamedTuple):
    """What the driver tells the workers."""

    digest: str
    staged_write: str
    earlier: tuple[str, ...]  # staged writes with this digest. It is among them, for a recovery


def begin(store: Any, digest: str) -> Order:
    """Return the order for a write through this `SyncedStore`."""
    tree, own = trees.tree_of(store._store), posixpath.dirname(store.probe)

    def find() -> tuple[str, ...]:
        tree.write(join(own, RECEIPTS, digest), b"")
        above = posixpath.dirname(own)
        beside = (join(above, name) for name in tree.names(above))
        return tuple(x for x in beside if digest in _filed_in(tree, x))

    return Order(digest, own, tree.attend(find))


def end(store: Any, order: Order) -> None:
    """Remove the receipts, or they would be published too. Earlier staged writes of this array
    alone are now of no use. Those of a whole group go when that is replaced."""
    tree = trees.tree_of(store._store)

    def remove() -> None:
        tree.remove(join(order.staged_write, RECEIPTS))
        for folder in order.earlier if isinstance(store, StagedStore) else ():
            with contextlib.suppress(OSError):
                if order.digest in _filed_in(tree, folder):
                    tree.remove(folder)

    tree.attend(remove)


def has_only_unfinished_writes(tree: Tree, folder: str) -> bool:
    """Whether a folder has something in it, and all of that is the litter of killed writes."""

    def is_litter(name: str) -> bool:
        if name.startswith((STAGED_WRITE, LEASES)) or _filed_in(tree, join(folder, name)):
            return True
        return not is_ours(name) and has_only_unfinished_writes(tree, join(folder, name))

    names = tree.names(folder)
    return bool(names) and not groups.has_metadata(names) and all(map(is_litter, names))


def _filed_in(tree: Tree, folder: str) -> list[str]:
    with contextlib.suppress(OSError):  # It may be a colleague's.
        if posixpath.basename(folder).startswith((STAGED_WRITE, NEW)):
            return tree.names(join(folder, RECEIPTS))
    return []


class Receipts:
    """One rank's, for one array. Chunks are named as within the staged write. Any number of threads
    may use it."""

    def __init__(self, order: Order, rank: int) -> None:
        self._order, self._name = order, join(RECEIPTS, f"{order.digest}.{rank}")
        self._own: dict[str, Receipt] = {}
        self._earlier: dict[str, list[tuple[str, Receipt]]] | None = None  # with the staged writes
        self._began = time.monotonic()
        self._due, self._lock = self._began + _LEAST_GAP, threading.Lock()

    def note(self, store: Any, files: Mapping[str, Any]) -> None:
        """Give receipts for what `put_all` has just written."""
        new = {self._within(store, key): _receipt_of(content) for key, content in files.items()}
        with self._lock:
            self._own |= new
            if (now := time.monotonic()) > self._due:
                self._due = now + max(_LEAST_GAP, _SHARE * (now - self._began))
                with contextlib.suppress(OSError):  # That costs only a rerun.
                    key = join(self._order.staged_write, self._name)
                    _write(store, key, msgspec.msgpack.encode(self._own))

    def has_all(self, store: Any, keys: Sequence[str]) -> bool:
        """Whether earlier writes have receipts for these chunks. The first that are asked about are
        always computed, so that a user's function is still audited."""
        if self._earlier is not None:
            return all(self._within(store, key) in self._earlier for key in keys)
        self._earlier = {}
        for folder in self._order.earlier:
            with contextlib.suppress(OSError, msgspec.MsgspecError):
                filed = _read(store, join(folder, self._name)) or b""
                for name, x in msgspec.msgpack.decode(filed, type=dict[str, Receipt]).items():
                    self._earlier.setdefault(name, []).append((folder, x))
        return False

    def take_over(self, store: Any, key: str) -> bool:
        """Write a chunk as an earlier write has it. Returns False if no such file is sound."""
        name = self._within(store, key)
        for folder, receipt in (self._earlier or {}).get(name, ()):
            try:
                content = _read(store, join(folder, name)) if receipt else None
            except OSError:
                continue
            if _receipt_of(content) == receipt:
                store.put_all({key: content})
                self.note(store, {key: content})
                return True
        return False

    def _within(self, store: Any, key: str) -> str:
        place: str = store._place_of(key)
        return place.removeprefix(join(self._order.staged_write, ""))


def _read(store: Any, key: str) -> bytes | None:
    with borrowed_threads.turn_of("worker"):
        return trees.tree_of(store._store).read(key)


def _write(store: Any, key: str, content: bytes) -> None:
    """Keep a file off zarr's threads, where it would pass for one that a user's function uses."""
    if isinstance(tree := trees.tree_of(store._store), Disk):
        tree.write_unsynced({key: content})
    else:
        tree.write(key, content)


def _receipt_of(content: Any) -> Receipt:
    return None if content is None else (memoryview(content).nbytes, zlib.crc32(content))


# A write may take many steps, each of which opens its target anew.
receipts_for = functools.lru_cache(maxsize=32)(Receipts)
