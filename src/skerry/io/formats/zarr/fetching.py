"""Getting the stored bytes of a Zarr array's chunks: from files, or by many requests at once."""

import contextlib
import functools
import io
import math
import os
from abc import ABC, abstractmethod
from collections.abc import Iterator, Sequence
from concurrent.futures import Future
from typing import Any

from skerry.io.formats import versions
from skerry.io.formats.base import Part, advise_reading
from skerry.io.formats.zarr import stores
from skerry.io.formats.zarr.arrays import ZarrFile
from skerry.io.formats.zarr.encodings import ABSENT, Encoding
from skerry.io.store.format.shards import Bytes
from skerry.net import rooms
from skerry.system import borrowed_threads, nfs
from skerry.system.threads import Pool
from skerry.units import MiB
from skerry.worker.chunked import BLOCK

_AT_ONCE = 32  # requests
_LARGEST_REUSED = 8 * MiB
_MOST_INDICES = 64  # of shards, that are kept


class Fetcher(ABC):
    """A chunk is known by its `part`, which is a file, and its `place` there if that is a shard."""

    lead = 0  # how many of the files of one read are worth starting on beforehand

    def __init__(self, file: ZarrFile, encoding: Encoding) -> None:
        self._file, self._encoding = file, encoding

    @abstractmethod
    def start(self, part: Part, places: Sequence[Part]) -> None: ...

    @abstractmethod
    def take(self, part: Part, places: Sequence[Part]) -> Iterator[tuple[Bytes | None, int | None]]:
        """Each chunk, or None if it is absent, and the version that it is of, if that is known.
        Raises `ValueError` for a damaged index."""

    def close(self) -> None:  # noqa: B027
        """Give up what has been started."""

    def _name(self, part: Part) -> str:
        return str(self._file.array.metadata.encode_chunk_key(part))


def fetcher_of(file: ZarrFile, encoding: Encoding) -> Fetcher:
    return (_Files if _is_zarrs(file.array, "LocalStore") else _Requests)(file, encoding)


def can_fetch(array: Any, encoding: Encoding) -> bool:
    """A piece of a shard must come with its version, to be matched with that of the index. And a
    small shard is not worth a request for each of its chunks."""
    if not encoding.grid or _is_zarrs(array, "LocalStore"):
        return True
    nbytes = math.prod(array.shards) * encoding.fill.itemsize
    return _is_zarrs(array, "ObjectStore") and nbytes > BLOCK


def _is_zarrs(array: Any, kind: str) -> bool:
    """A wrapper or a subclass of one of zarr's stores may change the bytes."""
    import zarr.storage

    return type(array.store) is getattr(zarr.storage, kind)


class _Files(Fetcher):
    def start(self, part: Part, places: Sequence[Part]) -> None:
        if not self._encoding.grid:  # The system reads ahead within a shard by itself.
            advise_reading(self._path(part))

    def take(self, part: Part, places: Sequence[Part]) -> Iterator[tuple[Bytes | None, int | None]]:
        path, opener = self._path(part), functools.partial(nfs.opened, done=self._file.revalidated)
        with contextlib.suppress(FileNotFoundError), open(path, "rb", 0, opener=opener) as file:
            size, tail = os.fstat(file.fileno()).st_size, self._encoding.index_size
            if not self._encoding.grid:
                yield _all_of(file, size), versions.of_path(path, self._file.revalidated)
                return
            index = self._encoding.index_in(os.pread(file.fileno(), tail, max(0, size - tail)))
            for place in places:
                span = _span_in(index, place, size)
                yield span and os.pread(file.fileno(), span[1] - span[0], span[0]), None
            return
        yield from [(None, 0)] * len(places)

    def _path(self, part: Part) -> str:
        return self._folder + self._name(part)

    @functools.cached_property
    def _folder(self) -> str:
        return str(os.path.join(self._file.array.store.root, self._file.array.path, ""))


class _Requests(Fetcher):
    lead = _AT_ONCE

    def __init__(self, file: ZarrFile, encoding: Encoding) -> None:
        super().__init__(file, encoding)
        self._threads = Pool(_AT_ONCE)  # its own, so that a silent server holds up no other
        self._chunks: dict[tuple[Part, Part], Future[tuple[Bytes | None, int]]] = {}
        self._indices: dict[Part, Future[tuple[Any, int, int]]] = {}

    def start(self, part: Part, places: Sequence[Part]) -> None:
        for place in (x for x in places if (part, x) not in self._chunks):
            # The index is ahead of its chunks in the queue, so they cannot keep it from a thread.
            if place and part not in self._indices:
                self._indices[part] = self._threads.submit(self._index, part)
                if len(self._indices) > _MOST_INDICES:
                    del self._indices[next(iter(self._indices))]
            index = self._indices.get(part)
            self._chunks[part, place] = self._threads.submit(self._chunk, part, place, index)

    def take(self, part: Part, places: Sequence[Part]) -> Iterator[tuple[Bytes | None, int | None]]:
        for k, place in enumerate(places):
            self.start(part, places[k : k + _AT_ONCE])
            try:
                fetched = self._chunks.pop((part, place)).result()
            except Exception:
                self._indices.pop(part, None)  # Its error may pass.
                raise
            yield fetched

    def close(self) -> None:
        while self._chunks:
            self._chunks.popitem()[1].cancel()

    @borrowed_threads.turn_of("worker")
    def _index(self, part: Part) -> tuple[Any, int, int]:
        """It asks for the size first, as some servers cannot count from the end."""
        try:
            entry = self._file.array.store.store.head(self._key(part))
        except FileNotFoundError:
            return None, 0, 0
        if (size := entry["size"]) < self._encoding.index_size:
            raise ValueError("the shard is cut short")
        version = self._version(entry)
        tail = self._piece(part, (size - self._encoding.index_size, size), version)
        return self._encoding.index_in(tail), size, version

    def _chunk(self, part: Part, place: Part, shard: Future[Any] | None) -> tuple[Any, int]:
        if shard is None:
            return self._get(part)
        index, size, version = shard.result()
        span = None if index is None else _span_in(index, place, size)
        return span and self._piece(part, span, version), version

    def _piece(self, part: Part, span: tuple[int, int], version: int) -> Bytes:
        piece, found = self._get(part, range=span)
        if piece is None or found != version or len(piece) != span[1] - span[0]:
            raise ValueError("the shard has changed")
        return piece

    @borrowed_threads.turn_of("worker")
    def _get(self, part: Part, **options: Any) -> tuple[Bytes | None, int]:
        file = self._file
        if not _is_zarrs(file.array, "ObjectStore"):
            return self._get_by_zarr(self._key(part))
        try:
            answer = file.array.store.store.get(self._key(part), options=options)
        except FileNotFoundError:
            return None, 0
        version = self._version(answer.meta)
        return memoryview(answer.bytes()), version

    def _get_by_zarr(self, key: str) -> tuple[Bytes | None, int]:
        from zarr.buffer import default_buffer_prototype

        file, prototype = self._file, default_buffer_prototype()
        stored, found = stores.sync(file.guarded.store.with_versions(key, prototype))
        if not found:
            file_versions = stores.FileVersions(file.array.store)
            found = {file_versions.of(key, file.revalidated) if file.is_checked else 0}
        return None if stored is None else stored.as_numpy_array(), versions.of_answers(found)

    def _version(self, entry: Any) -> int:
        return stores.object_file_version(entry) if self._file.is_checked else 0

    def _key(self, part: Part) -> str:
        return f"{self._file.array.path}/{self._name(part)}".lstrip("/")


def _all_of(file: io.FileIO, size: int) -> Bytes:
    """In a buffer that is used again, as fresh pages would cost more than the read."""
    if MiB <= size <= _LARGEST_REUSED and file.readinto(room := rooms.take(size)) == size:
        return room
    file.seek(0)
    return file.read()


def _span_in(index: Any, place: Part, size: int) -> tuple[int, int] | None:
    start, length = index[place].tolist()
    if start == length == ABSENT:
        return None
    if not start < start + length <= size:
        raise ValueError("the shard's index makes no sense")
    return start, start + length
