"""Writing chunks that are about as large as a shard, or larger. No writer ever holds one: it is
sent a strip at a time, which it encodes and appends to the chunk's file."""

import math
import threading
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from queue import SimpleQueue
from typing import Any, NamedTuple

import numpy as np

from skerry.errors import Cancelled, MeshError
from skerry.io.formats.base import chunks_in
from skerry.io.formats.writing import writers
from skerry.io.formats.zarr.encodings import Strips
from skerry.layout import DimMap, Layout, Spec
from skerry.layout.tiles import Box, intersect, tiles, whole
from skerry.ops.placing import slab_of
from skerry.plan.exchange import Exchange, Source, buffer_for
from skerry.worker import memory, pieces
from skerry.worker.context import Worker
from skerry.worker.exchange import Exchanger
from skerry.worker.lazy import read

_AT_ONCE = 5  # strips: the last two, the next, the buffers of its exchange, and what is encoded


class Cutting(NamedTuple):
    """Every rank must know it, since all send to the writers."""

    source: Spec
    grain: tuple[int, ...]
    unit: tuple[int, ...]  # see `Target`
    floor: int

    @property
    def units(self) -> int:
        """The most in one strip."""
        return max(1, max(self.floor, buffer_for(self.source.shard_bytes)) // self._unit_bytes)

    @property
    def scratch(self) -> int:
        return _AT_ONCE * self.units * self._unit_bytes

    @property
    def _unit_bytes(self) -> int:
        return math.prod(self.unit) * self.source.dtype.itemsize

    def boxes(self) -> Iterator[Box]:
        """The strips of one chunk, in C order."""
        for box in tiles([a // b for a, b in zip(self.grain, self.unit)], self.units):
            yield tuple(slice(side.start * n, side.stop * n) for side, n in zip(box, self.unit))


def write_in_strips(
    worker: Worker, shards: list[Any], order: writers.Order, cutting: Cutting
) -> None:
    """`order.spec` says which chunks are whose. All writers go through theirs in step."""
    if (targets := writers.open_all(worker, [order])) is None:
        return
    layout, target = order.spec.layout, targets.get(0)
    shard = np.broadcast_to(shards[0], shards[0].shape)  # read-only, so that it is not released
    own, place = whole(layout.local_shape(worker.rank)), layout.box(worker.rank)
    chunks = [
        (box, _fetched(worker, shard, layout, box, cutting))
        for _, box, _ in chunks_in(whole([dim.longest for dim in layout.dims]), cutting.grain)
    ]
    failure: BaseException | None = None
    for box, strips in chunks:
        try:
            if target and not failure and intersect(box, own):
                corner = [p[a.start + b.start] for p, a, b in zip(order.region, place, box)]
                with writers.reporting(target), memory.recycling():
                    _hand_over(worker, strips, partial(target.write_strips, corner))
        except (MeshError, MemoryError):
            raise
        except (Exception, Cancelled) as error:
            failure = error
        deque(strips, 0)  # The others need this rank's elements, whether or not it writes.
    if failure:
        raise failure
    worker.go_on_alone()
    writers.reply(worker, targets)


def _hand_over(worker: Worker, strips: Strips, write: Callable[[Strips], None]) -> None:
    """Another thread encodes and writes each strip while this one fetches the next."""
    handed, is_ready, is_whole = SimpleQueue[Any](), threading.Semaphore(0), False

    def taken() -> Strips:
        is_ready.release()
        while strip := handed.get():
            yield strip
            is_ready.release()
        if not is_whole:
            raise Cancelled  # so that the file never takes its name

    with ThreadPoolExecutor(1, "skerry-write") as thread:
        writing = thread.submit(write, taken())
        writing.add_done_callback(lambda _: is_ready.release())
        try:
            for strip in strips:
                is_ready.acquire()
                worker.cancellation_point()
                if writing.done() or worker.has_abandoned:
                    break
                handed.put(strip)
            else:
                is_whole = True
        finally:
            handed.put(None)
    writing.result()


def _fetched(
    worker: Worker, shard: np.ndarray, owners: Layout, chunk: Box, cutting: Cutting
) -> Strips:
    """The strips of the chunk that each writer has at one place in its shard."""
    source, dtype = cutting.source
    for box in cutting.boxes():
        if source is owners:
            yield box, read(shard[chunk], box)
            continue
        layout, maps = owners, list[DimMap | None]()
        for d, (dim, side, within) in enumerate(zip(owners.dims, chunk, box, strict=True)):
            runs = [part[side][within] for part in map(range, dim.cuts, dim.cuts[1:])]
            (along,), (layout,), _ = slab_of(layout, d, runs)
            maps.append(along[d])
        if not layout.size:  # It lies beyond the array's end.
            yield box, np.empty(layout.local_shape(worker.rank), dtype)
            continue
        step = Exchange((Source(source, tuple(maps)),), (Spec(layout, dtype),), cutting.floor)
        exchanger = Exchanger(step, worker)
        pieces.forget()
        yield box, exchanger.fill([shard])
