"""A worker's part in reading and writing: its shard, cut into blocks of whole chunks."""

import itertools
import math
import pickle
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np

from skerry.errors import StoreError
from skerry.io.formats.base import EMPTY, File
from skerry.layout import Spec
from skerry.layout.chunks import Positions, Window, edges, touched
from skerry.layout.tiles import Box, inside
from skerry.units import MiB
from skerry.worker import memory
from skerry.worker.context import Worker
from skerry.worker.lazy import Lazy, Local, read

BLOCK = 2 * MiB  # small chunks are taken this many bytes at a time


def blocks(window: Window, grain: Sequence[int], itemsize: int) -> Iterator[Box]:
    """Boxes of whole chunks that cover `window`, in C order."""
    sides, room = [], BLOCK // (math.prod(grain) * itemsize)
    for positions, size in zip(window[::-1], grain[::-1], strict=True):
        bounds = edges(positions, size).tolist()
        # Between listed positions there may be chunks that must not be read.
        group = max(1, min(room, len(bounds) - 1)) if isinstance(positions, range) else 1
        cuts = [*bounds[:-1:group], bounds[-1]]
        sides.append(list(itertools.starmap(slice, itertools.pairwise(cuts))))
        room //= group
    return itertools.product(*sides[::-1])


class Unread(Lazy):
    """A shard that is still in its file. Read in C order, it holds one slab of chunks at a time."""

    def __init__(
        self,
        worker: Worker,
        file: bytes,
        window: Window,
        dtype: np.dtype,
        parts: Window,
        stamps: np.ndarray,
    ) -> None:
        self.shape, self.dtype = tuple(map(len, window)), dtype
        self._pickled, self._window, self._whole, self._stamps = file, window, parts, stamps
        self._worker = worker
        self._file: File | None = None
        self._slabs: list[tuple[int, np.ndarray]] = []
        self._spare: list[Any] = []  # a slab that has been passed

    def store(self) -> np.ndarray:
        self._slabs, self._spare = [], []
        return self._load(self._window, memory.empty(self.shape, self.dtype))

    def read(self, box: Box) -> np.ndarray:
        """The box is good only until the next is read."""
        rows, pieces = box[0], []
        while self._slabs and self._slabs[0][0] + len(self._slabs[0][1]) <= rows.start:
            self._spare = [self._slabs.pop(0)[1]]
        row = rows.start
        while row < rows.stop:
            at, slab = self._slab_at(row)
            pieces.append(slab[(slice(row - at, rows.stop - at), *box[1:])])
            row = at + len(slab)
        if tuple(side.stop for side in box) == self.shape:
            self._slabs, self._spare = [], []
        return pieces[0] if len(pieces) == 1 else np.concatenate(pieces)

    def _slab_at(self, row: int) -> tuple[int, np.ndarray]:
        for at, slab in self._slabs:
            if at <= row < at + len(slab):
                return at, slab
        bounds = edges(self._window[0], self._open().grain[0])
        start = int(bounds[np.searchsorted(bounds, row, "right") - 1])
        least = max(1, BLOCK // (math.prod(self.shape[1:]) * self.dtype.itemsize))
        stop = int(bounds[min(int(np.searchsorted(bounds, start + least)), len(bounds) - 1)])
        slab = self._room_for((stop - start, *self.shape[1:]))
        self._load((self._window[0][start:stop], *self._window[1:]), slab)
        self._slabs = [*(own for own in self._slabs if own[0] < start), (start, slab)]
        return start, slab

    def _room_for(self, shape: tuple[int, ...]) -> np.ndarray:
        """Fresh pages cost about as much as decoding does."""
        spare, self._spare = self._spare, []
        if spare and spare[0].shape == shape:
            return np.asarray(spare[0])
        spare.clear()
        return memory.empty(shape, self.dtype)

    def _open(self) -> File:
        # Not before now, so that a missing package is a fault and not the end of the mesh.
        if self._file is None:
            self._file = pickle.loads(self._pickled)
            self._parts = list(map(touched, self._whole, self._file.part_shape))
        return self._file

    def _load(self, window: Window, out: np.ndarray) -> np.ndarray:
        if out.size:
            file = self._open()
            try:
                for box in blocks(window, file.grain, self.dtype.itemsize):
                    if self._worker.is_cancelled():
                        self._worker.cancellation_point()
                        break
                    self._block(file, tuple(p[s] for p, s in zip(window, box)), inside(out, box))
            finally:
                file.close()
        return out

    def _block(self, file: File, window: Window, out: np.ndarray) -> None:
        key = tuple(map(_span, window))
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
        for d, positions in enumerate(window):
            if not isinstance(positions, range):
                block = block.take(np.subtract(positions, positions[0]), d)
            elif positions.step < 0:
                block = np.flip(block, d)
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


def read_shard(
    worker: Worker, _: list[Local], spec: Spec, file: bytes, window: Window, stamps: np.ndarray
) -> list[Local]:
    """`stamps` are those of the parts that `window` touches."""
    own = tuple(p[side] for p, side in zip(window, spec.layout.box(worker.rank), strict=True))
    return [Unread(worker, file, own, spec.dtype, window, stamps)]


def write_shard(
    worker: Worker, shards: list[Local], spec: Spec, target: bytes, region: tuple[range, ...]
) -> None:
    """No chunk file of the pickled Zarr array `target` may lie in two different shards."""
    (shard,) = shards
    if not spec.layout.is_first_copy(worker.rank) or 0 in shard.shape:
        return
    array: Any = pickle.loads(target)
    own = tuple(p[side] for p, side in zip(region, spec.layout.box(worker.rank), strict=True))
    with memory.recycling():
        for box in blocks(own, array.shards or array.chunks, spec.dtype.itemsize):
            worker.cancellation_point()
            block = read(shard, box)
            try:
                array[tuple(_span(p[side]) for p, side in zip(own, box))] = block
            except OSError as error:
                raise StoreError(f"{array.store_path} cannot be written: {error!r}") from None


def _span(positions: Positions) -> slice:
    low, high = sorted((positions[0], positions[-1]))
    return slice(low, high + 1, abs(positions.step) if isinstance(positions, range) else 1)
