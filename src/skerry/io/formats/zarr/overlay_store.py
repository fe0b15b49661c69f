"""A Zarr store for dry runs, which reads a real one and keeps its own changes in memory."""

import contextlib
import os
import posixpath
from collections.abc import AsyncIterator, Callable
from typing import Any

from zarr.abc.store import Store
from zarr.storage import FsspecStore, LocalStore, MemoryStore, StorePath, ZipStore

from skerry.io.formats.zarr.stores import METADATA, sync
from skerry.io.formats.zarr.wrapper import Holding, Wrapper
from skerry.units import MiB

_ROOM = 64 * MiB  # for chunks, of which a later write may need those of the coordinates


def read_only_place(where: Any, options: Any) -> StorePath:
    """What xarray would write to, opened so that not even its folder is made."""
    if isinstance(where, StorePath):
        return StorePath(read_only_place(where.store, None).store, where.path)
    if isinstance(where, (str, os.PathLike)):
        if "://" in (where := os.fspath(where)) or "::" in where:
            return StorePath(FsspecStore.from_url(where, options, read_only=True))
        return StorePath(LocalStore(os.path.abspath(os.path.expanduser(where)), read_only=True))
    if type(where).__name__ == "FSMap":
        return StorePath(FsspecStore.from_mapper(where, read_only=True))
    if isinstance(where, Store):
        with contextlib.suppress(NotImplementedError):
            return StorePath(where.with_read_only(True))
        if not isinstance(where, ZipStore):  # Opening a zip file may empty it.
            return StorePath(_ReadOnly(where))
    return StorePath(MemoryStore(where if type(where) is dict else None, read_only=True))


class _ReadOnly(Wrapper):
    """For a store that cannot make a read-only copy of itself."""

    @property
    def read_only(self) -> bool:
        return True

    async def _refuse(self, *args: Any, **kwargs: Any) -> None:
        raise ValueError(f"{self._store} is not to be changed by a dry run")

    set = set_if_not_exists = _set_many = delete = delete_dir = clear = _refuse


class Imagined(Holding):
    """The store within it is read-only, so a method that is missing here raises, and harms none."""

    def __init__(self, store: Any) -> None:
        super().__init__(store)
        self._changes: dict[str, Any] = {}  # None for a key that has been deleted
        self._cleared: tuple[str, ...] = ()  # folders
        self._room = _ROOM
        self.check: Callable[[], object] = bool  # It raises once writes may no longer pretend.

    @property
    def read_only(self) -> bool:
        return False

    def with_read_only(self, read_only: bool = False) -> "Imagined":
        return self

    def has_any(self, folder: str) -> bool:
        return not sync(self.is_empty(folder))

    def _check_writable(self) -> None:
        pass

    async def _open(self) -> None:
        pass

    async def _ensure_open(self) -> None:
        pass

    def close(self) -> None:
        pass

    async def get(self, key: str, prototype: Any, byte_range: Any = None) -> Any:
        if key in self._changes:
            return await MemoryStore(self._kept()).get(key, prototype, byte_range)
        with contextlib.suppress(FileNotFoundError):
            if not key.startswith(self._cleared):
                return await self._store.get(key, prototype, byte_range)
        return None

    async def exists(self, key: str) -> bool:
        if key in self._changes:
            return self._changes[key] is not None
        return not key.startswith(self._cleared) and await self._store.exists(key)

    async def is_empty(self, prefix: str) -> bool:
        return not [name async for name in self.list_dir(prefix)]

    async def list_dir(self, prefix: str) -> AsyncIterator[str]:
        folder = posixpath.join(prefix, "")
        names = {x[len(folder) :].split("/")[0] for x in self._kept() if x.startswith(folder)}
        with contextlib.suppress(FileNotFoundError):
            async for name in self._store.list_dir(prefix):
                key = folder + name
                if key not in self._changes and not f"{key}/".startswith(self._cleared):
                    names.add(name)
        for name in sorted(names):
            yield name

    async def set(self, key: str, value: Any) -> None:
        self.check()
        is_chunk = posixpath.basename(key) not in METADATA
        self._room -= len(value) * is_chunk
        self._changes[key] = None if is_chunk and self._room < 0 else value

    async def delete(self, key: str) -> None:
        self.check()
        self._changes[key] = None

    async def delete_dir(self, prefix: str) -> None:
        self._cleared += (folder := posixpath.join(prefix, ""),)
        self._changes = {k: x for k, x in self._changes.items() if not k.startswith(folder)}

    async def clear(self) -> None:
        await self.delete_dir("")

    def _kept(self) -> dict[str, Any]:
        return {key: value for key, value in self._changes.items() if value is not None}
