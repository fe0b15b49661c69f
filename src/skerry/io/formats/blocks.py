"""A worker's part in reading: its shard of a file, decoded in blocks of whole chunks."""

import itertools
import math
import pickle
import weakref

import numpy as np

from skerry.errors import StoreError
from skerry.io.formats.base import EMPTY, File, oriented, span
from skerry.layout import Spec
from skerry.layout.chunks import Window, touched
from skerry.layout.tiles import Box, inside
from skerry.worker.chunked import Chunked, blocks
from skerry.worker.context import Worker
from skerry.worker.lazy import Local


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
        plain = out.flags.c_contiguous and all(type(p) is range and p.step == 1 for p in window)
        try:
            block = file.decoded(out if plain and file.read_into(key, out) else file.read(key))
        except MemoryError:
            raise
        except Exception as error:
            self._check(file, window)
            where = ", ".join(f"{side.start}:{side.stop}" for side in key)
            raise StoreError(f"{file.name}[{where}] cannot be read: {error!r}") from None
        self._check(file, window)  # afterwards, so that a change during the read is seen too
        count = math.prod(len(touched(*side)) for side in zip(window, file.grain, strict=True))
        self._worker.bytes_read += count * math.prod(file.grain) * self.dtype.itemsize
        block = oriented(block, window)
        if block is not out:
            out[...] = block

    def _check(self, file: File, window: Window) -> None:
        own = [touched(*side).tolist() for side in zip(window, file.part_shape, strict=True)]
        for part in itertools.product(*own):
            expected = self._stamps[tuple(map(np.searchsorted, self._parts, part))]
            if (found := file.stamp(part)) != expected:
                what = "has changed since it was opened" if found else "is gone, in whole or part,"
                raise StoreError(f"{file.name} {what} as this worker sees it; open it again")
            if found == EMPTY:  # zarr would take an empty shard for an absent one
                raise StoreError(f"{file.name} cannot be read: its file {part} is cut short")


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
