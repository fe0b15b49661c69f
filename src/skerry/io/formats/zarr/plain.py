"""Zarr arrays whose chunks are only their elements, in C order, encoded in a usual way.

Nearly all are. zarr's general pipeline copies each chunk several times, which can take longer than
decoding it, and it fetches nothing before it is asked to. See journal/one-path-for-chunks.md.
"""

import functools
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np

from skerry.io.formats import codecs
from skerry.io.formats.base import Key, Part, chunks_in, pieces_of, span
from skerry.io.formats.zarr import fetching, filters, stores
from skerry.io.formats.zarr.arrays import ZarrFile
from skerry.io.formats.zarr.encodings import Encoding, encoding_of
from skerry.layout.tiles import Box, intersect, relative, whole
from skerry.system import borrowed_threads
from skerry.worker.chunked import BLOCK, blocks

_AT_ONCE = 16  # chunks that zarr is writing
_Chunks = dict[Part, tuple[Key, Box]]  # by their places in one file; see `pieces_of`


class PlainZarr(ZarrFile):
    def __init__(self, array: Any, encoding: Encoding) -> None:
        super().__init__(array)
        self._encoding, self._stored_dtype = encoding, array.dtype
        # These cannot inflate into a buffer that they are given.
        self.more_copies = sum(codec.name in ("gzip", "zlib") for codec in encoding.pipeline)
        self._file_versions: dict[
            Part, int
        ] = {}  # of what has just been read, if they came with it

    @functools.cached_property
    def _fetcher(self) -> fetching.Fetcher:
        return fetching.fetcher_of(self, self._encoding)

    def __getstate__(self) -> dict[str, Any]:
        return {name: x for name, x in super().__getstate__().items() if name != "_fetcher"}

    def read(self, key: Key) -> np.ndarray:
        shape = [len(range(side.start, side.stop, side.step)) for side in key]
        self.read_into(key, out := np.empty(shape, self._stored_dtype))
        return out

    def read_into(self, key: Key, out: np.ndarray) -> bool:
        if out.dtype != self._stored_dtype:
            return False
        parts, started = self._parts_in(key), 0
        self._file_versions.clear()
        for k, (part, box, chunks) in enumerate(parts):
            # Many small chunks share one wait.
            for later, _, places in parts[max(k, started) : (started := k + self._fetcher.lead)]:
                self._fetcher.start(later, list(places))
            try:
                self._read_part(part, chunks, out[box])
            except ValueError:  # zarr can read it in some other way, or knows what is wrong.
                self._file_versions.pop(part, None)
                sides = (range(x.start, x.stop, x.step)[own] for x, own in zip(key, box))
                out[box] = super().read(tuple(map(span, sides)))
        return True

    def _read_part(self, part: Part, chunks: _Chunks, out: np.ndarray) -> None:
        grain, fill, pipeline, *_ = self._encoding
        fetched = self._fetcher.take(part, list(chunks))
        for (wanted, box), (stored, version) in zip(chunks.values(), fetched, strict=True):
            if version is not None:
                self._file_versions[part] = version
            into = out[box]
            if stored is None:
                if not getattr(self.array.config, "read_missing_chunks", True):
                    raise ValueError("zarr has been told that a chunk must not be absent")
                self.check_is_in_sight()
                into[...] = fill
            elif into.shape == grain and into.dtype == fill.dtype and into.flags.c_contiguous:
                codecs.decode(pipeline, stored, into)
            else:
                codecs.decode(pipeline, stored, chunk := np.empty(grain, fill.dtype))
                into[...] = chunk[wanted]
                del chunk  # which the next one would otherwise join

    def _parts_in(self, key: Key) -> list[tuple[Part, Box, _Chunks]]:
        """Each file that has some of these elements, where they go, and their chunks."""

        def chunks_of(wanted: Key) -> _Chunks:
            if not self._encoding.grid:
                return {(): (wanted, ())}
            return {place: (own, box) for place, own, box in pieces_of(wanted, self.grain)}

        return [(part, box, chunks_of(own)) for part, own, box in pieces_of(key, self.part_shape)]

    def read_ahead(self, key: Key) -> None:
        for part, _, chunks in self._parts_in(key):
            self._fetcher.start(part, list(chunks))

    def file_version(self, part: Part) -> int:
        return (
            self._file_versions.pop(part)
            if part in self._file_versions
            else super().file_version(part)
        )

    def close(self) -> None:
        if fetcher := vars(self).pop("_fetcher", None):
            fetcher.close()


def file_of(array: Any) -> ZarrFile:
    stores.check_is_regular(array)
    encoding = encoding_of(array)
    is_plain = encoding and fetching.can_fetch(array, encoding)
    return PlainZarr(array, encoding) if encoding and is_plain else ZarrFile(array)


def assign(
    array: Any, encoding: Encoding | None, key: Key, block: np.ndarray, cores: threading.Semaphore
) -> dict[str, Any]:
    """`array[key] = block`, in a `SyncedStore`. Files that are cut are left to zarr. Returns the
    contents of the others, by their keys."""
    if not encoding or block.dtype != array.dtype or any(side.step != 1 for side in key):
        assign_each(array, key, block)
        return {}
    files, cut, everything = {}, [], whole(array.shape)
    for part, box, common in chunks_in(key, array.shards or array.chunks):
        if common != intersect(box, everything):
            cut.append((common, block[relative(common, key)]))
            continue
        with cores:
            stored = encoding.encode(block[relative(common, key)], array.config.write_empty_chunks)
        files[file_key(array, part)] = stored
    array.store.put_all(files)
    _by_zarr(array, cut)
    return files


def file_key(array: Any, part: Part) -> str:
    return f"{array.path}/{array.metadata.encode_chunk_key(part)}".lstrip("/")


def assign_each(array: Any, key: Key, block: np.ndarray) -> None:
    """`array[key] = block`, by zarr's own pipeline."""
    window = tuple(range(side.start, side.stop, side.step) for side in key)
    boxes = blocks(window, array.shards or array.chunks, BLOCK)  # of one chunk each
    _by_zarr(array, [(tuple(span(p[s]) for p, s in zip(window, box)), block[box]) for box in boxes])


def _by_zarr(array: Any, chunks: list[tuple[Key, np.ndarray]]) -> None:
    """Many at once. Given them all, zarr would raise at the first that failed and go on writing the
    rest, perhaps over what a second try had written."""
    if chunks:
        with borrowed_threads.turn_of("worker"), ThreadPoolExecutor(_AT_ONCE) as threads:
            list(threads.map(lambda chunk: filters.assign(array, *chunk), chunks))
