"""Reading what one of fsspec's caches holds, or what it would give if it were empty."""

import asyncio
import io
from typing import Any

from zarr.storage import MemoryStore

from skerry.io.formats.zarr.wrapper import Wrapper


class Decompressing(Wrapper):
    """It reads as a cache of fsspec's with `compression=` does, but keeps nothing."""

    def __init__(self, store: Any, compression: str) -> None:
        super().__init__(store)
        self._compression = compression

    def _with_store(self, store: Any) -> Any:
        return Decompressing(store, self._compression)

    async def get(self, key: str, prototype: Any, byte_range: Any = None) -> Any:
        from fsspec.compression import compr

        if (stored := await self._store.get(key, prototype)) is None:
            return None
        with compr[self._compression](io.BytesIO(stored.to_bytes()), mode="rb") as file:
            content = prototype.buffer.from_bytes(await asyncio.to_thread(file.read))
        return await MemoryStore({key: content}).get(key, prototype, byte_range)


def decompressing_as(cache: Any, beneath: Any) -> Any:
    """No key of Zarr's has an ending from which a compression would be inferred."""
    is_plain = not cache.compression or cache.compression == "infer"
    return beneath if is_plain else Decompressing(beneath, cache.compression)


class OneAtATime(Wrapper):
    """For asking what a cache holds. Among threads, fsspec's lose entries, and give out files that
    are half copied."""

    def __init__(self, store: Any) -> None:
        super().__init__(store)
        self._turn = asyncio.Lock()

    async def get(self, key: str, prototype: Any, byte_range: Any = None) -> Any:
        async with self._turn:
            return await self._store.get(key, prototype, byte_range)
