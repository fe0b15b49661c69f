"""A worker's part in reading: its shard of a file, decoded in blocks of whole chunks."""

import itertools
import math
import pickle
import weakref
from collections.abc import Iterator, Sequence

import numpy as np

from skerry.errors import DamagedFileError, StoreError
from skerry.io.formats.base import EMPTY, File, Key, oriented, span
from skerry.layout import Spec
from skerry.layout.chunks import Window, edges, touched
from skerry.layout.tiles import Box, inside, intersect
from skerry.worker import memory
from skerry.worker.chunked import Chunked, blocks
from skerry.worker.context import Worker
from skerry.worker.lazy import Local

_MOST_AHEAD = 16  # chunks


class Unread(Chunked):
    """A shard of a file. `stamps` are those of the parts that `everything` touches."""

    def __init__(
        self,
        worker: Worker,
        file: File,
        own: Window,
        dtype: np.dtype,
        flow: int,
        everything: Window,
        stamps: np.ndarray,
    ) -> None:
        super().__init__(own, file.grain, dtype, flow)
        self._worker, self._file, self._stamps = worker, file, stamps
        self._parts = list(map(touched, everything, file.part_shape))
        self._coming = _chunks_along(own, file.grain, flow)
        self._lead = 0  # how many more chunks have been taken from that than have been read
        self._announced: list[Key] = []

    def __del__(self) -> None:
        self._file.close()

    def _decode(self, box: Box, out: np.ndarray) -> None:
        window = tuple(p[side] for p, side in zip(self._window, box, strict=True))
        for own in blocks(window, self._grain, self.dtype.itemsize):
            if self._worker.is_cancelled():
                self._worker.cancellation_point()
                break
            self._block(self._file, tuple(p[s] for p, s in zip(window, own)), inside(out, own))

    def _block(self, file: File, window: Window, out: np.ndarray) -> None:
        key = tuple(map(span, window))
        plain = all(type(p) is range and p.step == 1 for p in window)
        count = math.prod(len(touched(*side)) for side in zip(window, file.grain, strict=True))
        self._read_ahead(key, count)
        try:
            block = file.decoded(out if plain and file.read_into(key, out) else file.read(key))
        except MemoryError:
            raise
        except Exception as error:
            self._check(file, window)
            where = ", ".join(f"{side.start}:{side.stop}" for side in key)
            # Decoders raise these two. Any other error may be the storage's, and may pass.
            kind = DamagedFileError if isinstance(error, ValueError | RuntimeError) else StoreError
            raise kind(f"{file.name}[{where}] cannot be read: {error!r}") from None
        self._check(file, window)  # afterwards, so that a change during the read is seen too
        self._worker.bytes_read += count * math.prod(file.grain) * self.dtype.itemsize
        block = oriented(block, window)
        if block is not out:
            out[...] = block

    def _read_ahead(self, key: Key, count: int) -> None:
        """Announce the chunks that reads along the flow will come to after the `count` in `key`.
        If the reads go another way, what was announced stays unread, and so no more is."""
        most = memory.spare_for(math.prod(self._grain) * self.dtype.itemsize, _MOST_AHEAD)
        self._announced = [chunk for chunk in self._announced if not intersect(chunk, key)]
        self._lead -= count
        while max(self._lead, len(self._announced)) < most and (chunk := next(self._coming, None)):
            self._lead += 1
            if self._lead > 0:
                self._announced.append(chunk)
                self._file.read_ahead(chunk)

    def _check(self, file: File, window: Window) -> None:
        own = [touched(*side).tolist() for side in zip(window, file.part_shape, strict=True)]
        for part in itertools.product(*own):
            expected = self._stamps[tuple(map(np.searchsorted, self._parts, part))]
            if (found := file.stamp(part)) != expected:
                what = "has changed since it was opened" if found else "is gone, in whole or part,"
                raise StoreError(f"{file.name} {what} as this worker sees it; open it again")
            if found == EMPTY:  # zarr would take an empty shard for an absent one
                raise DamagedFileError(f"{file.name} cannot be read: its file {part} is cut short")


def _chunks_along(window: Window, grain: Sequence[int], flow: int) -> Iterator[Key]:
    """What a window has of each chunk, in C order but with the dimension `flow` outermost."""
    sides = [
        [span(positions[a:b]) for a, b in itertools.pairwise(edges(positions, size).tolist())]
        for positions, size in zip(window, grain, strict=True)
    ]
    for outer in sides[flow] if sides else ():
        yield from itertools.product(*sides[:flow], [outer], *sides[flow + 1 :])


# Stages that are running side by side share their decoded chunks.
_open: weakref.WeakValueDictionary[object, Unread] = weakref.WeakValueDictionary()


def read_shard(
    worker: Worker,
    _: list[Local],
    spec: Spec,
    file: bytes,
    window: Window,
    stamps: np.ndarray,
    flow: int,
) -> list[Local]:
    own = tuple(p[side] for p, side in zip(window, spec.layout.box(worker.rank), strict=True))
    key = file, own, stamps.tobytes()
    if (found := _open.get(key)) is None:
        found = Unread(worker, pickle.loads(file), own, spec.dtype, flow, window, stamps)
    return [_open.setdefault(key, found)]
