"""One Zarr array, as workers read it."""

import functools
import math
import re
from typing import Any

import numpy as np

from skerry.io.formats.base import File, Key
from skerry.io.formats.versions import Changed, NoVersion
from skerry.io.formats.zarr import staleness, store_calls, stores
from skerry.io.formats.zarr.key_versions import Stamps

_MOST_UNLISTED = 2**14  # chunks whose versions are asked for one by one


class ZarrFile(File):
    """It keeps the metadata that it was opened with, so only the chunks can change under it."""

    copies = 3  # zarr's pipeline keeps the stored bytes, and makes a result of its own.

    def __init__(self, array: Any) -> None:
        self.array = stores.portable(array)
        self.name = str(array.store_path).removeprefix("file://")
        self.shape, self.dtype, self.grain = array.shape, array.dtype, array.chunks
        self.locations = (stores.location(array.store_path),)
        self.is_relative = stores.is_relative(self.array.store)
        self.is_local = stores.local_root(array.store) is not None
        self._missed: set[str] = set()  # the keys that reads have not found, until they are checked
        if (inner := Stamps(array.store)).kind == "ZipStore":
            self.paths = (str(inner.store.path),)

    @functools.cached_property
    def revalidated(self) -> set[str]:
        """Folders that this process sees as they were when the array was surveyed, or later."""
        return set()

    def __getstate__(self) -> dict[str, Any]:
        return {name: x for name, x in vars(self).items() if name != "revalidated"}

    @functools.cached_property
    def part_shape(self) -> tuple[int, ...]:
        return tuple(self.array.shards or self.array.chunks)

    def read(self, key: Key) -> np.ndarray:
        return np.asarray(self.guarded[key])

    def read_into(self, key: Key, out: np.ndarray) -> bool:
        """zarr's threads may drop their buffers late, so a copy of its result could be a fourth."""
        from zarr.buffer.cpu import NDBuffer

        if not key or out.dtype != self.array.dtype or out.dtype.kind not in "biufc":
            return False
        self.guarded.get_basic_selection(key, out=NDBuffer.from_numpy_array(out))
        return True

    @functools.cached_property
    def guarded(self) -> Any:
        """Made by each worker, since it would not survive pickling."""
        import zarr

        from skerry.io.formats.zarr.chunk_headers import NotingMisses, guarded
        from skerry.io.formats.zarr.revalidating import RevalidatingStore

        array = self.array
        metadata = guarded(array.metadata, math.prod(self.grain) * array.dtype.itemsize)
        store = RevalidatingStore(array.store, self.revalidated)
        place = zarr.storage.StorePath(NotingMisses(store, self._missed), array.path)
        return zarr.Array(zarr.AsyncArray(metadata, place, array.config))

    def stamp(self, part: tuple[int, ...]) -> int:
        if not self.is_checked:
            return 0
        place = self.array.store_path / self.array.metadata.encode_chunk_key(part)
        if place.path in self._missed:  # it was read as the fill value, even if it is back by now
            self._missed.discard(place.path)
            return 0
        try:
            return Stamps(place.store).of(place.path, self.revalidated)
        except FileNotFoundError:
            return 0

    def survey(self) -> np.ndarray:
        """It reads no chunk, and takes one listing if the store allows that."""
        grid = [-(-size // part) for size, part in zip(self.shape, self.part_shape, strict=True)]
        stamps, store = np.zeros(grid, np.uint32), Stamps(self.array.store)
        if not store.has_versions:
            raise NoVersion(f"{self.name} is in a kind of store that tells no versions")
        if not grid:
            return super().survey()
        if store.is_on_the_web:
            return self._ask_for_each(stamps)
        try:
            for key, stamp in store.under(self.array.path):
                part = tuple(map(int, re.findall(r"\d+", key)))
                inside = len(part) == len(grid) and all(k < n for k, n in zip(part, grid))
                if inside and self.array.metadata.encode_chunk_key(part) == key:
                    stamps[part] = stamp
        except Exception:  # Each client has its own error for a listing that is not allowed.
            if self.is_local:
                raise
            return self._ask_for_each(stamps)
        return stamps

    def _ask_for_each(self, stamps: np.ndarray) -> np.ndarray:
        first = (0,) * stamps.ndim
        if self.stamp(first) != self.stamp(first):
            raise NoVersion(f"the server of {self.name} tells another version each time")
        if stamps.size > _MOST_UNLISTED:
            raise NoVersion(f"{self.name} cannot be listed, and has too many chunks to ask about")
        stamps.flat[:] = store_calls.ask_together(self.stamp, np.ndindex(stamps.shape))
        return stamps

    def check_is_current(self) -> None:
        staleness.check_is_current(self.array)


class Snapshot:
    """An array that this process is about to read in parts, beneath any cache."""

    def __init__(self, opened: Any) -> None:
        self.opened, self.array = opened, staleness.Stored(opened.store).array(opened)
        self._versions = self._list()

    def _list(self) -> np.ndarray:
        try:
            return ZarrFile(self.array).survey()
        except NoVersion:
            return np.zeros(0)

    def check(self) -> None:
        """Raise if the parts that have been read may be of different versions."""
        if not np.array_equal(self._list(), self._versions):
            raise Changed(f"{self.array.store_path} has changed since it was opened; open it again")
