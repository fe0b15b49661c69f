"""Writing to a store that lies behind zarr's `CacheStore`, or one of fsspec's caches.

We publish by moving files, of which no wrapper hears. So a write goes past the cache, which might
give it old lengths and old chunks, and has the cache forget what it holds. We cannot do that for
anybody else's cache; see `Tree.refuse_a_cache`.
"""

import asyncio
import contextlib
import copy
import secrets
import shutil
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from zarr.buffer import default_buffer_prototype
from zarr.storage import MemoryStore

from skerry.errors import StoreError
from skerry.io.formats.zarr import stores
from skerry.io.formats.zarr.cache_reads import Decompressing
from skerry.io.formats.zarr.wrapper import Unsent

_AT_ONCE = 8  # entries that are being fetched anew


class _Bypass(Unsent):
    """It stands in the place of a `CacheStore`. Other processes get only the store behind that."""

    def __init__(self, cache: Any) -> None:
        super().__init__(cache._store)
        self._cache = copy.copy(cache)  # It shares the entries, and deletes nothing but those.
        self._cache._store = MemoryStore()

    def _with_store(self, store: Any) -> Any:
        (cache := copy.copy(self._cache))._store = store
        return _Bypass(cache)

    async def set(self, key: str, value: Any) -> None:
        await self._store.set(key, value)
        await self._cache.delete(key)

    async def delete(self, key: str) -> None:
        await stores.delete_key(self._store, key)
        await self._cache.delete(key)

    async def empty_cache(self) -> None:
        """Its own `clear_cache` would delete any other files in the folder where it is kept."""
        noted = getattr(self._cache, "_state", self._cache).key_insert_times
        keys = {entry if isinstance(entry, str) else entry[0] for entry in noted}
        if (kept := self._cache._cache).supports_listing:  # An earlier script may have left some.
            others = [key async for key in kept.list() if key not in keys]
            keys.update([key for key in others if await self._has(key)])
        for key in keys:
            await self._cache.delete(key)

    async def _has(self, key: str) -> bool:
        return bool(await stores.answered(self._store.exists(key), self._store))


class _FsspecBypass(Unsent):
    """The same, in the place of a store whose file system caches."""

    def __init__(self, cached: Any) -> None:
        super().__init__(stores.portable_store(cached))
        self._cached, self._held = cached, list[str]()
        if any(isinstance(x, Decompressing) for x in stores.wrappers_of(self._store)):
            raise StoreError(
                f"nothing was written to {self}, since a cache with compression= can only read"
            )

    def with_read_only(self, read_only: bool = False) -> Any:
        return _FsspecBypass(self._cached.with_read_only(read_only))

    async def set(self, key: str, value: Any) -> None:
        await self._store.set(key, value)
        await self._renew(key)

    async def note_entries(self) -> None:
        """They are named by hashes, so each key of the store is looked for."""
        with contextlib.suppress(FileNotFoundError):
            self._held += [key async for key in self._store.list() if self._entry_of(key)]

    async def empty_cache(self) -> None:
        await self.note_entries()
        keys = iter(dict.fromkeys(self._held))

        async def renew_some() -> None:
            for key in keys:
                await self._renew(key)

        await asyncio.gather(*(renew_some() for _ in range(_AT_ONCE)))

    async def _renew(self, key: str) -> None:
        """An entry is deleted only as a last resort. To another program that had just found it,
        that would be an absent chunk."""
        if not (entry := self._entry_of(key)):
            return
        new = entry.with_name(f".skerry-{secrets.token_hex(8)}")
        with contextlib.suppress(Exception):
            if (stored := await self._store.get(key, default_buffer_prototype())) is not None:
                new.touch(0o600)
                new.write_bytes(stored.to_bytes())
                shutil.copymode(entry, new)
                new.replace(entry)
                return
        for path in entry, new:
            path.unlink(missing_ok=True)

    def _entry_of(self, key: str) -> Path | None:
        cache = stores.fsspecs_cache(self._cached)
        if "blockcache" in type(cache).protocol:
            return None  # It keeps a list of each file's blocks, which we cannot mend.
        path = cache._strip_protocol(f"{self._cached.path}/{key}")
        entry = Path(cache.storage[-1], cache.hash_name(path))
        return entry if entry.exists() else None


@contextlib.contextmanager
def bypassed(store: Any) -> Iterator[Any]:
    """The store for the block to write to. Caches are looked at before it too, while the store
    still has the keys that it will delete."""
    store = _with_bypasses(store)

    def empty_caches() -> None:
        for wrapper in stores.wrappers_of(store):
            if isinstance(wrapper, (_Bypass, _FsspecBypass)):
                stores.sync(wrapper.empty_cache())

    for wrapper in stores.wrappers_of(store):
        if isinstance(wrapper, _FsspecBypass):
            stores.sync(wrapper.note_entries())
        elif isinstance(wrapper, _Bypass):
            stores.sync(wrapper.empty_cache())
    try:
        yield store
    except BaseException:
        with contextlib.suppress(Exception):  # The first error says what became of the write.
            empty_caches()
        raise
    empty_caches()


def _with_bypasses(store: Any) -> Any:
    """A subclass of `CacheStore` is left in place, as it may do more than cache."""
    if stores.fsspecs_cache(store) is not None:
        return _FsspecBypass(store)
    kind = getattr(sys.modules.get("zarr.experimental.cache_store"), "CacheStore", None)
    wrappers = stores.wrappers_of(store)
    if not any(
        type(x) is kind or stores.fsspecs_cache(vars(x).get("_store")) is not None for x in wrappers
    ):
        return store
    outer = copy.copy(store)
    outer._store = _with_bypasses(store._store)
    return _Bypass(outer) if type(store) is kind else outer
