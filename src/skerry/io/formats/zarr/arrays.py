"""One Zarr array, as workers read it."""

import functools
import math
from typing import Any

import numpy as np

from skerry.errors import StoreError
from skerry.io.formats import versions
from skerry.io.formats.base import File, Key, Listing
from skerry.io.formats.versions import Changed, NoVersion
from skerry.io.formats.zarr import listing, references, stores
from skerry.io.formats.zarr.stores import FileVersions


class ZarrFile(File):
    """It keeps the metadata that it was opened with, so only the chunks can change under it."""

    more_copies = 3
    may_lack_parts = True
    _is_in_sight = False

    def __init__(self, array: Any) -> None:
        self.array = stores.portable(array)
        self.name = str(array.store_path).removeprefix("file://")
        self.shape, self.dtype, self.grain = array.shape, array.dtype, array.chunks
        self.locations = (stores.location(array.store_path),)
        self.is_relative = stores.is_relative(self.array.store)
        self.can_be_sent = stores.can_be_sent(self.array.store)
        self.is_local = bool(stores.local_root(array.store)) and not stores.may_rename(array.store)
        self._answered: dict[str, set[int]] = {}  # versions by key, until they are checked
        if (inner := FileVersions(array.store)).kind == "ZipStore":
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

    def check_is_there(self) -> None:
        if self._answered:
            self.check_is_in_sight()
            self._answered.clear()

    def check_is_in_sight(self) -> None:
        """With no versions, only its metadata tells an array that has no chunks from no array."""
        if not (self.is_checked or self._is_in_sight):
            root, own = type(self.array.store_path)(self.array.store), self.array.store_path
            places = own / "zarr.json", own / ".zarray", root / "zarr.json", root / ".zmetadata"
            if all(stores.sync(place.get()) is None for place in places):
                raise StoreError(f"{self.name} is gone, or this worker cannot see it")
            self._is_in_sight = True

    @functools.cached_property
    def guarded(self) -> Any:
        """Made by each worker, since it would not survive pickling."""
        import zarr

        from skerry.io.formats.zarr.answers import Answers
        from skerry.io.formats.zarr.chunk_headers import guarded
        from skerry.io.formats.zarr.revalidating import RevalidatingStore

        array = self.array
        metadata = guarded(array.metadata, math.prod(self.grain) * array.dtype.itemsize)
        store = RevalidatingStore(array.store, self.revalidated)
        note = functools.partial(_note, self._answered, self.is_checked)
        place = zarr.storage.StorePath(Answers(store, note, self.is_checked), array.path)
        return zarr.Array(zarr.AsyncArray(metadata, place, array.config))

    def file_version(self, part: tuple[int, ...]) -> int:
        if not self.is_checked:
            return 0
        place = self.array.store_path / self.array.metadata.encode_chunk_key(part)
        if found := self._answered.pop(place.path, None):
            return versions.of_answers(found)
        return FileVersions(place.store).of(place.path, self.revalidated)

    def survey(self) -> np.ndarray:
        """It reads no chunk."""
        grid, store = listing.grid_of(self.array), FileVersions(self.array.store)
        if not (self.can_be_sent and store.has_versions):
            raise NoVersion(f"{self.name} is in a kind of store that tells no versions")
        if references.is_icechunks(store.store) and stores.sync(
            references.has_virtual_chunks(store.store, self.array.path)
        ):
            raise NoVersion(f"{self.name} has virtual chunks, whose files are in no snapshot")
        if not grid:
            return super().survey()
        if references.are_in(store.store):
            names = map(self.array.metadata.encode_chunk_key, np.ndindex(*grid))
            keys = [f"{self.array.path}/{name}".lstrip("/") for name in names]
            return np.array(store.of_references(keys), np.uint32).reshape(grid)
        return listing.everything(self.array)

    def late_listing(self, unchanging: bool) -> Listing | None:
        return None if stores.may_rename(self.array.store) else listing.late(self.array, unchanging)

    def check_is_current(self) -> None:
        stores.check_is_current(self.array)


def _note(answered: dict[str, set[int]], is_checked: bool, key: str, version: int) -> None:
    if is_checked or not version:
        answered.setdefault(key, set()).add(version)


class Snapshot:
    """An array that this process is about to read in parts, beneath any cache."""

    def __init__(self, opened: Any) -> None:
        self.opened, self.array = opened, stores.Stored(opened.store).array(opened)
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
