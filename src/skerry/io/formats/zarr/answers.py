"""What a read of a Zarr store was really given, of which zarr tells nothing."""

import asyncio
import contextlib
from collections.abc import Callable
from contextvars import ContextVar
from typing import Any

import numpy as np
from zarr.abc.store import RangeByteRequest, SuffixByteRequest

from skerry.errors import StoreError
from skerry.io.formats import versions
from skerry.io.formats.reading import web
from skerry.io.formats.zarr import references, stores
from skerry.io.formats.zarr.wrapper import Wrapper

_heard = ContextVar[set[int]]("heard")  # the versions in the answers to one `get`
_given = ContextVar[set[str]]("given")  # the keys that the innermost store gave for it


class Answers(Wrapper):
    """`note` is told each key's version, if that came with its bytes, and 0 if it was absent.

    If the store `is_watched`, a key's bytes must come from the file whose version stands for them.
    """

    def __init__(self, store: Any, note: Callable[[str, int], object], is_watched: bool) -> None:
        super().__init__(store)
        self._note = note
        self._may_rename = is_watched and stores.may_rename(store)
        self._listening: Any = None

    async def get(self, key: str, prototype: Any, byte_range: Any = None) -> Any:
        stored, found = await self.with_versions(key, prototype, byte_range)
        for version in found:
            self._note(key, version)
        return stored

    async def with_versions(self, key: str, prototype: Any, part: Any = None) -> tuple[Any, Any]:
        if self._listening is None:
            listening = await _listening(self._store)
            self._listening = _noting_keys(listening) if self._may_rename else listening
        _heard.set(heard := set[int]())
        _given.set(given := set[str]())
        if (stored := await self._listening.get(key, prototype, part)) is None:
            return None, {0}
        if not _has_its_length(len(stored), part):
            raise ValueError(f"{key} is cut short, or is not the range that was asked for")
        if self._may_rename and (
            (given and key not in given)
            or not await asyncio.to_thread(stores.FileVersions(self._store).of, key)
        ):
            raise StoreError(
                f"{key} is not in a file of that name, as its store has a class that renames "
                f"chunks, so a change to it would go unnoticed. If the store will not change, open "
                f"it with unchanging=True"
            )
        inner = stores.FileVersions(self._store).store if heard else None
        if references.are_in(inner):
            heard = {references.version_of(references.at(inner, key), x) for x in heard}
        return stored, heard


def _noting_keys(store: Any) -> Any:
    """The same store, which notes the keys that are found beneath its wrappers."""
    inner = stores.FileVersions(store).store

    async def get(key: str, *args: Any, **kwargs: Any) -> Any:
        if (stored := await inner.get(key, *args, **kwargs)) is not None:
            _given.get(set()).add(key)
        return stored

    return stores.wrapped_in(stores.wrappers_of(store), stores.altered(inner, get=get))


def _has_its_length(length: int, part: Any) -> bool:
    """zarr would take an empty shard for an absent one."""
    if isinstance(part, RangeByteRequest):
        return length == part.end - part.start
    return length == part.suffix if isinstance(part, SuffixByteRequest) else length > 0


async def _listening(store: Any) -> Any:
    """The same store, with clients that report the version that comes with each answer."""
    if (file_versions := stores.FileVersions(store)).kind != "FsspecStore":
        return store
    fs = await _client_like(file_versions.store.fs)
    if references.are_in(file_versions.store):
        fs = stores.altered(fs, fss={name: await _client_like(x) for name, x in fs.fss.items()})
    if fs is file_versions.store.fs:
        return store
    return stores.wrapped_in(stores.wrappers_of(store), stores.altered(file_versions.store, fs=fs))


def _hear(length: int | None, content_range: str | None, **marks: str | None) -> None:
    with contextlib.suppress(versions.NoVersion, ValueError):
        size = int(content_range.rpartition("/")[2]) if content_range else length
        _heard.get(set()).add(versions.in_entry({"size": size, **marks}))


async def _client_like(fs: Any) -> Any:
    """The clients of buckets have no public way to tell of an answer's headers. If theirs changes,
    nothing is heard, and the version costs another request."""
    protocols = np.ravel(fs.protocol)

    async def call_gcs(*args: Any, **kwargs: Any) -> Any:
        answer = await fs._call(*args, **kwargs)
        if isinstance(answer, tuple) and isinstance(answer[-1], bytes):
            said = answer[0].get
            _hear(len(answer[-1]), said("Content-Range"), generation=said("x-goog-generation"))
        return answer

    async def call_s3(method: str, *args: Any, **kwargs: Any) -> Any:
        answer = await fs._call_s3(method, *args, **kwargs)
        if method == "get_object":
            _hear(answer.get("ContentLength"), answer.get("ContentRange"), ETag=answer.get("ETag"))
        return answer

    if "gs" in protocols and hasattr(fs, "_call"):
        return stores.altered(fs, _call=call_gcs)
    if "s3" in protocols and hasattr(fs, "_call_s3"):  # To fetch in parts, it first asks the size.
        return stores.altered(fs, _call_s3=call_s3, max_concurrency=1)
    if not web.is_client(fs):
        return fs
    await fs.set_session()  # which the two then share
    return stores.altered(fs, kwargs=web.listening(fs.kwargs, lambda x: _heard.get().add(x)))
