"""A worker's part in writing Zarr: its shards, encoded in blocks of whole chunks."""

import heapq
import pickle
from collections import deque
from collections.abc import Generator, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, NamedTuple

import numpy as np

from skerry.errors import MeshError, StoreError
from skerry.io.formats import plain
from skerry.io.formats.base import span
from skerry.io.formats.zarrs import sync
from skerry.layout import Spec
from skerry.layout.tiles import Box, extent, inside, intersect, relative, whole
from skerry.worker import memory
from skerry.worker.chunked import blocks
from skerry.worker.context import Worker
from skerry.worker.lazy import Lazy, Local, read
from skerry.worker.tree import all_agree

_MOST_BEHIND = 8  # blocks


class Target(NamedTuple):
    """Where one operand goes. No chunk file of the array lies in two different shards."""

    spec: Spec
    array: bytes  # a pickled Zarr array
    region: tuple[range, ...]
    probe: str  # the name of an empty file that the driver has put in the array's folder
    slab: int = 0  # rows that are computed before any of their chunks is written
    rows: int = 0  # of those, how many at a time


def write_shards(worker: Worker, shards: list[Local], *targets: Target) -> None:
    """The targets advance side by side, so that a file that they are made from is decoded once.

    A rank that has met an error sends zeros to the others, who cannot tell them from data. So no
    rank writes until all have said that their operands are sound, and that they can see the target.
    """
    rank, streams, behind = worker.rank, [], _WriteBehind()
    try:
        for shard, target in zip(shards, targets, strict=True):
            if target.spec.layout.is_first_copy(rank) and 0 not in shard.shape:
                place, array = target.spec.layout.box(rank), _opened(target)
                streams.append(_writing(shard, place, array, target, behind, len(shards) > 1))
    except MeshError:
        raise
    except Exception:
        all_agree(worker, False)
        raise
    if all_agree(worker, worker.fault is None and not worker.has_abandoned):
        worker.go_on_alone()
        with memory.recycling(), behind:
            for _ in heapq.merge(*streams):
                worker.cancellation_point()
        worker.reply = True


def _opened(target: Target) -> Any:
    array = pickle.loads(target.array)
    if not sync((array.store_path / target.probe).exists()):
        raise StoreError(
            f"{array.store_path} is not the same place for the workers as for this program, so "
            f"nothing was written. Write to a folder that all machines share, or an object store"
        )
    return array


def _writing(
    shard: Local, place: Box, array: Any, target: Target, behind: "_WriteBehind", in_step: bool
) -> Iterator[float]:
    """Before each read, it yields how far along the first dimension it has come."""
    window = tuple(p[side] for p, side in zip(target.region, place, strict=True))
    held: tuple[Box, np.ndarray] | None = None
    for box in blocks(window, array.shards or array.chunks, shard.dtype.itemsize):
        if not (held and intersect(held[0], box) == box):
            held, wanted = None, box  # so that two are never in memory at once
            if target.slab and isinstance(shard, Lazy):
                stop = min(max(box[0].stop, box[0].start + target.slab), shard.shape[0])
                wanted = slice(box[0].start, stop), *whole(shard.shape[1:])
            held = wanted, (yield from _gathered(shard, wanted, in_step, target.rows))
        block = inside(held[1], relative(box, held[0]))
        behind.write(array, tuple(span(p[side]) for p, side in zip(window, box)), block)


def _gathered(
    shard: Local, box: Box, in_step: bool, rows: int
) -> Generator[float, None, np.ndarray]:
    if not (in_step and box and isinstance(shard, Lazy)):
        yield box[0].start / shard.shape[0] if box else 0
        return read(shard, box)
    block, rows = np.empty(extent(box), shard.dtype), rows or box[0].stop
    for start in range(box[0].start, box[0].stop, rows):
        yield start / shard.shape[0]
        part = slice(start, min(start + rows, box[0].stop)), *box[1:]
        block[relative(part, box)] = read(shard, part)
    return block


class _WriteBehind:
    """Blocks are compressed and sent by threads while the next are computed, if there is room for
    them. However it ends, no thread is still writing afterwards."""

    def __init__(self) -> None:
        self._threads = ThreadPoolExecutor(_MOST_BEHIND, "skerry-write")
        self._writes: deque[Future[None]] = deque()

    def write(self, array: Any, key: Box, block: np.ndarray) -> None:
        most = memory.spare_for(2 * block.nbytes, _MOST_BEHIND)
        self._wait(max(0, most - 1))
        if most:  # the block may lie in memory that the next read will use again
            self._writes.append(self._threads.submit(_assign, array, key, block.copy()))
        else:
            _assign(array, key, block)

    def _wait(self, left: int) -> None:
        while len(self._writes) > left:
            self._writes.popleft().result()

    def __enter__(self) -> None:
        pass

    def __exit__(self, kind: object, *_: object) -> None:
        with self._threads:
            if kind is None:
                self._wait(0)


def _assign(array: Any, key: Box, block: np.ndarray) -> None:
    try:
        plain.assign(array, key, block)
    except OSError as error:
        raise StoreError(f"{array.store_path} cannot be written: {error!r}") from None
