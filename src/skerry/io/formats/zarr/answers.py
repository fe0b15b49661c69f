"""What a read of a Zarr store was really given, of which zarr tells nothing."""

from collections.abc import Callable
from contextvars import ContextVar
from typing import Any

from zarr.abc.store import RangeByteRequest, SuffixByteRequest

from skerry.io.formats.reading import web
from skerry.io.formats.zarr import references, stores
from skerry.io.formats.zarr.wrapper import Wrapper

_heard = ContextVar[set[int]]("heard")  # the versions in the answers to one `get`


class Answers(Wrapper):
    """`note` is told each key's version, if that came with its bytes, and 0 if it was absent."""

    def __init__(self, store: Any, note: Callable[[str, int], object]) -> None:
        super().__init__(store)
        self._note = note
        self._listening: Any = None

    async def get(self, key: str, prototype: Any, byte_range: Any = None) -> Any:
        stored, found = await self.with_versions(key, prototype, byte_range)
        for version in found:
            self._note(key, version)
        return stored

    async def with_versions(self, key: str, prototype: Any, part: Any = None) -> tuple[Any, Any]:
        if self._listening is None:
            self._listening = await _listening(self._store)
        _heard.set(heard := set[int]())
        if (stored := await self._listening.get(key, prototype, part)) is None:
            return None, {0}
        if not _has_its_length(len(stored), part):
            raise ValueError(f"{key} is cut short, or is not the range that was asked for")
        inner = stores.Stamps(self._store).store if heard else None
        if references.are_in(inner):
            heard = {references.version_of(references.at(inner, key), x) for x in heard}
        return stored, heard


def _has_its_length(length: int, part: Any) -> bool:
    """zarr would take an empty shard for an absent one."""
    if isinstance(part, RangeByteRequest):
        return length == part.end - part.start
    return length == part.suffix if isinstance(part, SuffixByteRequest) else length > 0


async def _listening(store: Any) -> Any:
    """The same store, with clients that report what web servers say."""
    if (stamps := stores.Stamps(store)).kind != "FsspecStore":
        return store
    fs = await _client_like(stamps.store.fs)
    if references.are_in(stamps.store):
        fs = stores.altered(fs, fss={name: await _client_like(x) for name, x in fs.fss.items()})
    if fs is stamps.store.fs:
        return store
    return stores.wrapped_in(stores.wrappers_of(store), stores.altered(stamps.store, fs=fs))


async def _client_like(fs: Any) -> Any:
    if not web.is_client(fs):
        return fs
    await fs.set_session()  # which the two then share
    return stores.altered(fs, kwargs=web.listening(fs.kwargs, lambda x: _heard.get().add(x)))
