"""A worker's part in writing files: its shards, in blocks of whole chunks."""

import contextlib
import heapq
import itertools
import math
import pickle
import threading
from bisect import bisect_right
from collections import deque
from collections.abc import Generator, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, replace
from functools import partial
from typing import NamedTuple

import numpy as np

from skerry.errors import MeshError, StoreError
from skerry.io.formats.base import Key, span
from skerry.io.formats.writing.targets import Target
from skerry.layout import Spec, chunks
from skerry.layout.tiles import Box, extent, inside, intersect, relative, whole
from skerry.plan.exchange import Maps
from skerry.plan.steps import Reading, Task
from skerry.worker import memory
from skerry.worker.chunked import blocks
from skerry.worker.context import Worker
from skerry.worker.lazy import Lazy, Local, read
from skerry.worker.spill import pages_of
from skerry.worker.tree import all_agree

_MOST_BEHIND = 8  # blocks


# It stands for the panels that have been written, so that an error in one reaches the next.
TOKEN = np.dtype(bool)


@dataclass(eq=False)
class Write(Task):
    reading: Reading = Reading.IN_ORDER
    blocks: tuple[tuple[int, ...], ...] = ()
    # Each target's region and chunks, if it may be written by several steps.
    grids: tuple[tuple[tuple[range, ...], tuple[int, ...]], ...] = ()
    slabs: int = 0  # the part of its scratch that is whole rows of its operands

    acts = True

    def edges(self, operand: int, d: int) -> set[int]:
        """Where one step may stop and the next go on, with no chunk written twice."""
        region, grain = self.grids[operand]
        return set(chunks.edges(region[d], grain[d]).tolist())

    def of_panel(self, specs: Sequence[Spec], maps: Sequence[Maps], token: Spec | None) -> "Write":
        """The step that writes what `maps` take of each operand. It reads the token of the panel
        before, and then those parts. It gives a `token`, or is the last and replies."""
        rows = (math.prod(map(len, region[1:])) for region, _ in self.grids)
        share = max(math.prod(x.shape[1:]) / row for x, row in zip(specs, rows))
        blocks = [tuple(map(min, x, y.shape)) for x, y in zip(self.blocks, specs)]
        return replace(
            self,
            function=partial(_write_panel, tuple(zip(specs, maps)), token is None),
            results=(token,) if token else (),
            replies=self.replies and not token,
            scratch=self.scratch - int(self.slabs * (1 - share)),
            blocks=((), *blocks) if blocks else (),
        )


class Order(NamedTuple):
    """Where one operand goes. No chunk of the target lies in two different shards."""

    spec: Spec
    target: bytes  # pickled
    region: tuple[range, ...]
    slab: int = 0  # rows that are computed before any of their chunks is written
    rows: int = 0  # of those, how many at a time
    maps: Maps = ()  # which part of the region it is, if it is only a slab of every shard


def write_shards(worker: Worker, shards: list[Local], *orders: Order) -> None:
    """The targets advance side by side, so that a file that they are made from is decoded once."""
    if (targets := open_all(worker, orders)) is None:
        return
    worker.go_on_alone()
    streams, behind = [], _WriteBehind()
    for k, target in targets.items():
        place = orders[k].spec.layout.box(worker.rank)
        streams.append(_writing(shards[k], place, target, orders[k], behind, len(shards) > 1))
    with memory.recycling(), behind:
        for _ in heapq.merge(*streams):
            worker.cancellation_point()
    reply(worker, targets)


def open_all(worker: Worker, orders: Sequence[Order]) -> dict[int, Target] | None:
    """The targets that this rank writes to, by their places. None if nothing is to be written.

    A rank that has met an error sends zeros to the others, who cannot tell them from data. So no
    rank writes until all have said that their operands are sound, and that they can see the target.
    """
    targets, cores = dict[int, Target](), threading.Semaphore(worker.cores)
    try:
        for k, ((layout, _), pickled, *_) in enumerate(orders):
            if layout.is_first_copy(worker.rank) and 0 not in layout.local_shape(worker.rank):
                target = targets[k] = pickle.loads(pickled)
                target.cores, target.rank = cores, worker.rank
                target.open()
    except MeshError:
        raise
    except Exception:
        all_agree(worker, False)
        raise
    return (
        targets
        if all_agree(worker, worker.deferred_error is None and not worker.has_abandoned)
        else None
    )


def reply(worker: Worker, targets: dict[int, Target]) -> None:
    worker.reply = {k: reporting(x)(x.receipt)() for k, x in targets.items()}


def _write_panel(
    parts: Sequence[tuple[Spec, Maps]],
    is_last: bool,
    worker: Worker,
    shards: list[Local],
    *orders: Order,
) -> list[np.ndarray]:
    narrowed = (
        order._replace(spec=spec, region=_shifted(order.region, spec.layout.box(worker.rank), maps))
        for order, (spec, maps) in zip(orders, parts, strict=True)
    )
    before = worker.reply
    write_shards(worker, shards[1:], *narrowed)
    if is_last:
        return []
    worker.reply = before
    return [np.zeros((), TOKEN)]


def _shifted(region: tuple[range, ...], place: Box, maps: Maps) -> tuple[range, ...]:
    """A region in which a worker's place in a panel has the positions that it came from."""
    sides = []
    for positions, side, mapping in zip(region, place, maps, strict=True):
        runs = (x for x in (mapping.segments if mapping else ()) if side.start in x.target)
        sides.append(positions[next((x.source.start - x.target.start for x in runs), 0) :])
    return tuple(sides)


def _writing(
    shard: Local, place: Box, target: Target, order: Order, behind: "_WriteBehind", in_step: bool
) -> Iterator[float]:
    """Before each read, it yields how far along the first dimension it has come."""
    region = _shifted(order.region, place, order.maps) if order.maps else order.region
    window = tuple(p[side] for p, side in zip(region, place, strict=True))
    held: tuple[Box, np.ndarray] | None = None
    boxes = list(blocks(window, target.grain, shard.dtype.itemsize))
    # A slab ends where a block does, or the next would go back and decode some rows again.
    stops = sorted({side.stop for box in boxes for side in box[:1]})
    keys = (tuple(span(p[side]) for p, side in zip(window, box)) for box in boxes)
    for box, key in (yield from _still_to_write(target, list(zip(boxes, keys)), shard.dtype)):
        if not (held and intersect(held[0], box) == box):
            held, wanted = None, box  # so that two are never in memory at once
            if order.slab and isinstance(shard, Lazy):
                stop = stops[bisect_right(stops, max(box[0].stop, box[0].start + order.slab)) - 1]
                wanted = slice(box[0].start, stop), *whole(shard.shape[1:])
            held = wanted, (yield from _gathered(shard, wanted, in_step, order.rows))
        block = inside(held[1], relative(box, held[0]))
        # A block that waits keeps all of its slab in memory, beside the next one.
        is_light = not isinstance(shard, Lazy) or memory.owner(block).nbytes == block.nbytes
        has_room = is_light or memory.spare_for(memory.owner(block).nbytes, 1)
        behind.write(target, key, block, may_wait=bool(has_room) and not pages_of(block))


def _still_to_write(
    target: Target, places: list[tuple[Box, Key]], dtype: np.dtype
) -> Generator[float, None, list[tuple[Box, Key]]]:
    """Take over the blocks that an earlier run has left, and return the others."""
    found = [k for k, (_, key) in enumerate(places) if target.was_written(key)]
    count = memory.spare_for(2 * math.prod(target.grain) * dtype.itemsize, _MOST_BEHIND) or 1
    taken = set[int]()
    for some in (found[k : k + 4 * count] for k in range(0, len(found), 4 * count)):
        with reporting(target), ThreadPoolExecutor(count, "skerry-write") as threads:
            keys = (places[k][1] for k in some)
            taken.update(itertools.compress(some, threads.map(target.take_over, keys)))
        yield 0
    return [place for k, place in enumerate(places) if k not in taken]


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

    def write(self, target: Target, key: Box, block: np.ndarray, may_wait: bool) -> None:
        """Unless the block `may_wait` where it lies, a thread is given a copy."""
        target.foresee(key, block)
        most = memory.spare_for(2 * block.nbytes, _MOST_BEHIND)
        self._wait(max(0, most - 1))
        if most:
            own = block if may_wait else block.copy()
            self._writes.append(self._threads.submit(_write, target, key, own))
        else:
            _write(target, key, block)

    def _wait(self, left: int) -> None:
        while len(self._writes) > left:
            self._writes.popleft().result()

    def __enter__(self) -> None:
        pass

    def __exit__(self, kind: object, *_: object) -> None:
        with self._threads:
            if kind is None:
                self._wait(0)


def _write(target: Target, key: Box, block: np.ndarray) -> None:
    with reporting(target):
        target.write(key, block)


@contextlib.contextmanager
def reporting(target: Target) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise StoreError(f"{target.location} cannot be written: {error!r}") from None
