"""Zarr arrays whose chunks are only their elements, in C order, compressed in a usual way.

Nearly all are. zarr's general pipeline copies each chunk several times, which can take longer than
decoding it, and it fetches nothing before it is asked to.
"""

import contextlib
import functools
import os
import sys
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

import numpy as np

from skerry.io.formats.base import Key, advise_reading, chunks_in, span
from skerry.io.formats.zarr.arrays import ZarrFile
from skerry.io.formats.zarr.stores import sync
from skerry.layout.tiles import relative
from skerry.system import nfs
from skerry.worker.chunked import BLOCK, blocks

Part = tuple[int, ...]

_MARKS = 0xA5, 0x9A  # bytes with which numbers seldom end
_FEW = 8  # chunks, which may as well be written in turn
_AT_ONCE = 16  # chunks that are being fetched or written


class PlainZarr(ZarrFile):
    def __init__(self, array: Any, codec: Any) -> None:
        super().__init__(array)
        self._codec = codec
        self._fetches: dict[Part, Future[tuple[Any, int]]] = {}
        self._stamps: dict[Part, int] = {}  # as they were just after their chunks had been fetched

    def read(self, key: Key) -> np.ndarray:
        shape = [len(range(side.start, side.stop, side.step)) for side in key]
        out = np.empty(shape, self.array.dtype)
        return out if self.read_into(key, out) else super().read(key)

    def read_into(self, key: Key, out: np.ndarray) -> bool:
        if out.dtype != self.array.dtype or any(side.step != 1 for side in key):
            return False
        chunks = list(chunks_in(key, self.grain))
        for k, (part, box, common) in enumerate(chunks):
            if self._folder is None:  # so that many small chunks share one wait
                self._start([later for later, *_ in chunks[k : k + _AT_ONCE]])
            into = out[relative(common, key)]
            is_direct = into.shape == self.grain and into.flags.c_contiguous
            chunk = into if is_direct else np.empty(self.grain, out.dtype)
            if not self._decode(self._stored(part), chunk):
                self._stamps.pop(part, None)
                into[...] = super().read(common)  # which knows the fill value, or what is wrong
            elif not is_direct:
                into[...] = chunk[relative(common, box)]
        return True

    def _decode(self, stored: Any, out: np.ndarray) -> bool:
        from skerry.io.formats.zarr.chunk_headers import check

        if stored is None:
            return False
        check(self._codec.codec_id, stored, out.nbytes)
        # A chunk that decodes to too little leaves the last byte as it was, whatever that is.
        last = out.reshape(-1).view(np.uint8)[-1:]
        for mark in _MARKS:
            last[...] = mark
            self._codec.decode(stored, out)
            if last[0] != mark:
                return True
        return False

    def read_ahead(self, key: Key) -> None:
        if any(side.step != 1 for side in key):
            return
        parts = [part for part, *_ in chunks_in(key, self.grain)]
        if self._folder is not None:
            for part in parts:
                advise_reading(os.path.join(self._folder, self._name(part)))
        else:
            self._start(parts)

    def stamp(self, part: Part) -> int:
        return self._stamps.pop(part) if part in self._stamps else super().stamp(part)

    def close(self) -> None:
        while self._fetches:
            self._fetches.popitem()[1].cancel()

    @functools.cached_property
    def _folder(self) -> str | None:
        """Where its chunks are, if they are files that may simply be read."""
        from zarr.storage import LocalStore

        store = self.array.store
        return os.path.join(store.root, self.array.path) if type(store) is LocalStore else None

    def _name(self, part: Part) -> str:
        return str(self.array.metadata.encode_chunk_key(part))

    def _stored(self, part: Part) -> Any:
        if self._folder is None:
            stored, self._stamps[part] = self._fetches.pop(part).result()
            return stored
        path = os.path.join(self._folder, self._name(part))
        nfs.revalidate(path, self._revalidated)
        with contextlib.suppress(FileNotFoundError), open(path, "rb", buffering=0) as file:
            return file.read()
        return None

    def _start(self, parts: list[Part]) -> None:
        for part in parts:
            if part not in self._fetches:
                self._fetches[part] = _fetchers().submit(self._fetch, part)

    def _fetch(self, part: Part) -> tuple[Any, int]:
        stored = sync((self.guarded.store_path / self._name(part)).get())
        return None if stored is None else stored.as_numpy_array(), super().stamp(part)


@functools.cache
def _fetchers() -> ThreadPoolExecutor:
    return ThreadPoolExecutor(_AT_ONCE, "skerry-fetch")


def file_of(array: Any) -> ZarrFile:
    codec = _only_codec(array)
    return PlainZarr(array, codec) if codec else ZarrFile(array)


def assign(array: Any, key: Key, block: np.ndarray) -> None:
    """`array[key] = block`. Chunks that are cut, or that may be all fill, are left to zarr."""
    codec = _only_codec(array)
    is_plain = codec and codec.codec_id == "zstd" and block.dtype == array.dtype
    chunks = list(chunks_in(key, array.chunks)) if is_plain else []
    if not 0 < len(chunks) <= _FEW or any(side.step != 1 for side in key):
        assign_each(array, key, block)
        return
    from zarr.buffer import default_buffer_prototype

    for part, box, common in chunks:
        chunk = np.ascontiguousarray(block[relative(common, key)])
        flat = chunk.reshape(-1).view(np.uint8)
        if common != box or np.array_equal(flat[chunk.itemsize :], flat[: -chunk.itemsize]):
            array[common] = chunk
        else:
            stored = default_buffer_prototype().buffer.from_bytes(codec.encode(flat))
            sync((array.store_path / array.metadata.encode_chunk_key(part)).set(stored))


def assign_each(array: Any, key: Key, block: np.ndarray) -> None:
    """`array[key] = block`, many chunks at once. Given them all, zarr would raise at the first that
    failed and go on writing the rest, perhaps over what a second try had written."""
    window = tuple(range(side.start, side.stop, side.step) for side in key)
    boxes = list(blocks(window, array.shards or array.chunks, BLOCK))  # of one chunk each
    keys = (tuple(span(p[side]) for p, side in zip(window, box)) for box in boxes)
    with ThreadPoolExecutor(_AT_ONCE) as threads:
        list(threads.map(array.__setitem__, keys, (block[box] for box in boxes)))


def _only_codec(array: Any) -> Any:
    """The compressor, if the array is plain. Only zstd's has the array's settings, for encoding."""
    import numcodecs

    metadata = array.metadata
    if not array.ndim or array.dtype.kind not in "biufc":
        return None
    if metadata.zarr_format == 2:
        is_plain = metadata.compressor and not metadata.filters and metadata.order == "C"
        is_usual = is_plain and metadata.compressor.codec_id in ("zstd", "blosc")
        return metadata.compressor if is_usual else None
    first, *rest = (codec.to_dict() for codec in metadata.codecs)
    order = first.get("configuration", {}).get("endian", sys.byteorder)
    is_native = order == sys.byteorder and array.dtype.isnative
    if first["name"] != "bytes" or not is_native or len(rest) != 1:
        return None
    if rest[0]["name"] == "zstd":
        return numcodecs.Zstd(**rest[0]["configuration"])
    return numcodecs.Blosc() if rest[0]["name"] == "blosc" else None
