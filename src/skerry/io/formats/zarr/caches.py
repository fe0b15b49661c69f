"""Writing to a store that lies behind zarr's `CacheStore`, or one of fsspec's caches.

We publish by moving files, of which no wrapper hears. So a write goes past the cache, which might
give it old lengths and old chunks, and has the cache forget what it holds. We cannot do that for
anybody else's cache; see `Tree.refuse_a_cache`.
"""

import contextlib
import copy
import operator
import os
import sys
from collections.abc import Iterator
from typing import Any

from zarr.storage import MemoryStore, WrapperStore

from skerry.errors import StoreError
from skerry.io.formats.zarr import store_calls, stores
from skerry.io.formats.zarr.cache_reads import Decompressing


class _Bypass(WrapperStore[Any]):
    """It stands in the place of a `CacheStore`. Other processes get only the store behind that."""

    def __init__(self, cache: Any) -> None:
        super().__init__(cache._store)
        self._cache = copy.copy(cache)  # It shares the entries, and deletes nothing but those.
        self._cache._store = MemoryStore()

    def __reduce__(self) -> Any:
        return operator.getitem, ([self._store], 0)

    def __str__(self) -> str:
        return str(self._store)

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
        return bool(await store_calls.answered(self._store.exists(key), self._store))


class _FsspecBypass(WrapperStore[Any]):
    """The same, in the place of a store whose file system caches."""

    def __init__(self, cached: Any) -> None:
        super().__init__(stores.portable_store(cached))
        self._cached = cached
        if any(isinstance(x, Decompressing) for x in stores.wrappers_of(self._store)):
            raise StoreError(
                f"nothing was written to {self}, since a cache with compression= can only read"
            )

    def __reduce__(self) -> Any:
        return operator.getitem, ([self._store], 0)

    def __str__(self) -> str:
        return str(self._store)

    def with_read_only(self, read_only: bool = False) -> Any:
        return _FsspecBypass(self._cached.with_read_only(read_only))

    async def set(self, key: str, value: Any) -> None:
        await self._store.set(key, value)
        self._forget(key)

    async def empty_cache(self) -> None:
        """Its entries are named by hashes, so each key of the store is looked for."""
        with contextlib.suppress(FileNotFoundError):
            async for key in self._store.list():
                self._forget(key)

    def _forget(self, key: str) -> None:
        cache = stores.fsspecs_cache(self._cached)
        if "blockcache" in type(cache).protocol:
            return  # It would still list the file's blocks as held, and give zeros for them.
        path = cache._strip_protocol(f"{self._cached.path}/{key}")
        with contextlib.suppress(FileNotFoundError):
            os.remove(os.path.join(cache.storage[-1], cache.hash_name(path)))


@contextlib.contextmanager
def bypassed(store: Any) -> Iterator[Any]:
    """The store for the block to write to. Caches are emptied before it too, while the store still
    has the keys that it will delete."""
    store = _with_bypasses(store)

    def empty_caches() -> None:
        for wrapper in stores.wrappers_of(store):
            if isinstance(wrapper, (_Bypass, _FsspecBypass)):
                store_calls.sync(wrapper.empty_cache())

    empty_caches()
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
