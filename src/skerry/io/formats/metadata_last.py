"""A Zarr store that holds back changes to metadata until the chunks have been written.

xarray creates or lengthens every array first and fills it afterwards, so a write that failed would
open as if it were whole. Through this store it leaves no new array, and old ones keep their shapes.
"""

import contextlib
import json
import operator
import posixpath
from collections.abc import AsyncIterator, Iterable
from typing import Any

from zarr.storage import StorePath, WrapperStore

from skerry.io.formats import groups, replacing
from skerry.io.formats.zarrs import METADATA, sync


class MetadataLast(WrapperStore[Any]):
    """Whoever writes through it sees its own changes. Nobody else does until `commit`."""

    def __init__(self, store: Any) -> None:
        super().__init__(store)
        self._held: dict[str, Any] = {}
        self._new_arrays: list[str] = []  # the keys of their metadata, in folders that were empty
        self._is_holding = True

    def __reduce__(self) -> Any:
        """Workers write only chunks, so they are sent the store itself."""
        return operator.getitem, ([self._store], 0)

    def __str__(self) -> str:
        return str(self._store)

    async def get(self, key: str, prototype: Any, byte_range: Any = None) -> Any:
        if key in self._held:
            return self._held[key]
        return await self._store.get(key, prototype, byte_range)

    async def exists(self, key: str) -> bool:
        return key in self._held or await self._store.exists(key)

    async def set(self, key: str, value: Any) -> None:
        folder, name = posixpath.split(key)
        if not self._is_holding or name not in METADATA:
            return await super().set(key, value)
        self._check_writable()
        if key not in self._held and _is_array(name, value) and await self._store.is_empty(folder):
            self._new_arrays.append(key)
        self._held[key] = value
        return None

    async def set_if_not_exists(self, key: str, value: Any) -> None:
        if not await self.exists(key):
            await self.set(key, value)

    async def _set_many(self, values: Iterable[tuple[str, Any]]) -> None:
        for key, value in values:
            await self.set(key, value)

    async def delete(self, key: str) -> None:
        self._held.pop(key, None)
        await self._store.delete(key)

    async def delete_dir(self, prefix: str) -> None:
        for key in self._held_under(prefix):
            del self._held[key]
        await self._store.delete_dir(prefix)

    async def list_dir(self, prefix: str) -> AsyncIterator[str]:
        depth = len(prefix.strip("/").split("/")) if prefix else 0
        held = {key.split("/")[depth] for key in self._held_under(prefix)}
        for name in held | {name async for name in self._store.list_dir(prefix)}:
            yield name

    def _held_under(self, prefix: str) -> list[str]:
        return [key for key in self._held if key.startswith(posixpath.join(prefix, ""))]

    def commit(self, prefix: str = "") -> None:
        """Write what is held, or only the part of it that is in the folder `prefix`."""
        self._is_holding = False
        for key in replacing.metadata_in_order(self._held_under(prefix)):
            sync(self._store.set(key, self._held.pop(key)))
        self._held.clear()
        if not prefix:  # again, since other jobs may have added arrays meanwhile
            groups.refresh(filter(None, [groups.group_at(StorePath(self._store))]))

    def abandon(self) -> None:
        """Remove the chunks of new arrays, unless another job has since made the same array."""
        with contextlib.suppress(Exception):  # chunks without metadata cannot be opened anyway
            for key in self._new_arrays:
                if not sync(self._store.exists(key)):
                    sync(self._store.delete_dir(posixpath.dirname(key)))


def _is_array(name: str, content: Any) -> bool:
    is_version_3 = name == "zarr.json" and json.loads(content.to_bytes())["node_type"] == "array"
    return is_version_3 or name == ".zarray"
