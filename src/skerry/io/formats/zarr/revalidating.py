"""A Zarr store that is not misled by an NFS client's cache."""

import asyncio
from collections.abc import AsyncIterator
from typing import Any

from skerry.io.formats.zarr.stores import FileVersions
from skerry.io.formats.zarr.wrapper import Wrapper
from skerry.system import nfs


class RevalidatingStore(Wrapper):
    """Each read sees what other machines had done before it. `done` is as for `nfs.revalidate`."""

    def __init__(self, store: Any, done: set[str] | None = None) -> None:
        super().__init__(store)
        self._done = done

    def __str__(self) -> str:
        return str(self._store)

    async def _revalidate(self, key: str) -> None:
        if path := FileVersions(self._store).path_of(key):
            await asyncio.to_thread(nfs.revalidate, path, self._done)

    async def get(self, key: str, prototype: Any, byte_range: Any = None) -> Any:
        async def read() -> Any:
            await self._revalidate(key)
            return await self._store.get(key, prototype, byte_range)

        with nfs.suppress_stale():  # Another writer has replaced the file as we read it.
            return await read()
        return await read()

    async def exists(self, key: str) -> bool:
        await self._revalidate(key)
        return bool(await self._store.exists(key))

    async def list_dir(self, prefix: str) -> AsyncIterator[str]:
        await self._revalidate(prefix)
        async for name in self._store.list_dir(prefix):
            yield name
