"""Trading a stage's halos on a thread, a slab at a time, while its tiles run.

Each rank sends its slabs in the order in which its own tiles reach them, and first tells its
neighbours what that is. A tile waits until what it reads has come, and what it writes over has
left. The trade never waits for a tile, so it ends whatever becomes of the stage.
"""

import threading
from collections.abc import Callable, Iterator, Sequence
from functools import lru_cache, reduce
from typing import NamedTuple

import numpy as np

from skerry.errors import MeshError
from skerry.layout.tiles import inside
from skerry.net.transport import Message
from skerry.plan.slabs import Slabs
from skerry.plan.stages import Stage
from skerry.system.threads import in_background
from skerry.worker import memory, pieces
from skerry.worker.context import Worker
from skerry.worker.copying import assign, contiguous
from skerry.worker.send_ahead import Outbox
from skerry.worker.spill import spill
from skerry.worker.stages.boxes import Boxes, Spans
from skerry.worker.stages.views import halo_pieces

_GLANCE = 0.1  # seconds between a waiting thread's signs of life

Order = tuple[int, ...]  # the numbers of all of a stage's slabs, as one rank sends them


class _Sent(NamedTuple):
    source: int  # among the stage's inputs
    window: pieces.Window
    peers: list[int]


class _Received(NamedTuple):
    halo: int  # among the stage's inputs
    place: slice  # of the whole piece in that
    piece: pieces.Incoming
    box: tuple[slice, ...]  # of the piece


class Routes:
    """What one rank sends and receives in each slab. It is worked out once for a stage."""

    def __init__(self, stage: Stage, rank: int) -> None:
        self.stage, self._rank = stage, rank
        self.sent: list[list[_Sent]] = []
        self.received: list[dict[int, list[_Received]]] = []  # by peer
        for slabs in stage.fetches:
            self._add(slabs)
        self.receivers = sorted({peer for own in self.sent for x in own for peer in x.peers})
        self.senders = sorted({peer for own in self.received for peer in own})
        self.order, self.gate = lru_cache(4)(self._order), lru_cache(4)(self._gate)

    def _add(self, slabs: Slabs) -> None:
        exchange, rank = slabs.exchange, self._rank
        outgoing = pieces.outgoing(exchange.sources, exchange.results[0].layout, rank)
        for index in slabs.indices:
            self.sent.append(sent := [])
            self.received.append(received := dict[int, list[_Received]]())
            for operand, window, peers in outgoing:
                if box := _in_slab(window, slabs, index):
                    sent.append(_Sent(slabs.sources[operand], window.part(box), peers))
            for piece, place in halo_pieces(exchange, rank):
                if box := _in_slab(piece.source, slabs, index):
                    part = _Received(slabs.place, place, piece, box)
                    received.setdefault(piece.peer, []).append(part)

    def _order(self, extents: tuple[int, ...], parts: tuple[range, ...]) -> Order:
        """By how soon any thread comes to each slab."""
        boxes = _boxes(self.stage, self._rank, extents)
        soon = np.concatenate([np.arange(len(x)) / len(x) for x in parts]).reshape(boxes.grid)

        def first_use(slab: int) -> float:
            uses = [self._writers(boxes, slab)]
            uses += (self._readers(boxes, slab, peer) for peer in self.received[slab])
            return float(np.where(reduce(np.logical_or, uses), soon, 1).min())

        return tuple(sorted(range(len(self.sent)), key=first_use))

    def _gate(self, extents: tuple[int, ...], own: Order, theirs: tuple[Order, ...]) -> np.ndarray:
        """How many rounds each tile must wait for."""
        boxes = _boxes(self.stage, self._rank, extents)
        rounds = np.zeros(boxes.grid, np.int64)
        for turn, slab in enumerate(own):
            uses = [self._writers(boxes, slab)]
            uses += (self._readers(boxes, x[turn], peer) for peer, x in zip(self.senders, theirs))
            rounds[np.broadcast_to(reduce(np.logical_or, uses), boxes.grid)] = turn + 1
        return rounds.ravel()

    def _writers(self, boxes: Boxes, slab: int) -> np.ndarray:
        """The tiles whose cells lie over what the slab sends."""
        beneath = {given: sink.slot for sink, given in zip(self.stage.sinks, self.stage.over)}
        sent = (x for x in self.sent[slab] if x.source in beneath)
        return _any(_meets(boxes.cells[beneath[x.source]], x.window) for x in sent)

    def _readers(self, boxes: Boxes, slab: int, peer: int) -> np.ndarray:
        """The tiles that need what the slab brings from a peer."""
        members = list(enumerate(self.stage.members, len(self.stage.inputs)))
        return _any(
            _meets(boxes.needed[slot], x.piece.target.part(x.box))
            for x in self.received[slab].get(peer, ())
            for slot, member in members
            if x.halo in member.operands and slot in boxes.needed
        )


class Trade:
    """One run's traffic. Leaving its block finishes it, unless the worker is about to end."""

    def __init__(self, routes: Routes, worker: Worker, shards: list[np.ndarray]) -> None:
        """Each halo among the `shards` is given its memory."""
        self._routes, self._worker, self._shards = routes, worker, shards
        for slabs in routes.stage.fetches:
            spec = routes.stage.inputs[slabs.place]
            allocate = np.empty if spill.mapped or spill.is_taking else memory.empty
            shards[slabs.place] = memory.usage.count(allocate(spec.shape, spec.dtype))
        self._orders: tuple[Order, tuple[Order, ...]] | None = None
        self._gate: np.ndarray | None = None
        self._thread: threading.Thread | None = None
        self._news, self._rounds = threading.Condition(), 0
        self._error: BaseException | None = None

    def __enter__(self) -> "Trade":
        return self

    def __exit__(self, _: object, error: BaseException | None, __: object) -> None:
        if not isinstance(error, (MeshError, MemoryError)):
            self.finish()

    def start(self, extents: tuple[int, ...], parts: Sequence[range]) -> None:
        """Go on behind tiles of these `extents`, of which each thread takes one of the `parts`."""
        if self._orders is None:
            self._gate = self._routes.gate(
                extents, *self._agree(self._routes.order(extents, tuple(parts)))
            )
            self._worker.is_overlapping = True
            self._thread = in_background(self._run_behind)

    def ready(self, tiles: range, waiting: Callable[[], None]) -> range:
        """Wait until the first of these may run, and give as many as then may."""
        if self._gate is None:
            return tiles
        rounds = self._wait_for(int(self._gate[tiles.start]), waiting)
        is_early = self._gate[tiles.start : tiles.stop] > rounds
        return tiles[: is_early.argmax()] if is_early.any() else tiles

    def finish(self) -> None:
        """From here on, the stage is this rank's own affair."""
        if self._thread:
            self._wait_for(len(self._routes.sent), self._worker.note_stall)
            self._thread.join()
            self._thread, self._worker.is_overlapping = None, False
            self._worker.note_work()
        elif not self._rounds:
            self._run(*self._orders or self._agree(tuple(range(len(self._routes.sent)))))

    def _agree(self, own: Order) -> tuple[Order, tuple[Order, ...]]:
        routes, told = self._routes, np.array(own, np.int32)
        heard = [(peer, np.empty_like(told)) for peer in routes.senders]
        with self._worker.uncounted():
            self._worker.transfer([(peer, told) for peer in routes.receivers], heard)
        self._orders = own, tuple(tuple(order.tolist()) for _, order in heard)
        return self._orders

    def _wait_for(self, rounds: int, waiting: Callable[[], None]) -> int:
        while self._rounds < rounds:
            if self._error:
                raise self._error
            waiting()
            with self._news:
                self._news.wait_for(lambda: self._rounds >= rounds or self._error, _GLANCE)
        return self._rounds

    def _run_behind(self) -> None:
        assert self._orders
        try:
            self._run(*self._orders)
        except BaseException as error:
            # Any other kind would be taken for a fault in the data, with the peers left waiting.
            is_fatal = isinstance(error, (MeshError, MemoryError))
            with self._news:
                self._error = error if is_fatal else MeshError(f"a halo failed: {error!r}")
                self._news.notify_all()

    def _run(self, own: Order, theirs: tuple[Order, ...]) -> None:
        routes = self._routes
        outboxes = [Outbox(self._worker, x, self._messages(own, x)) for x in routes.receivers]
        for turn in range(len(own)):
            spill.trim()
            receives, copies = list[Message](), []
            for peer, order in zip(routes.senders, theirs, strict=True):
                for halo, place, piece, box in routes.received[order[turn]].get(peer, ()):
                    data = into = inside(self._shards[halo][place].reshape(piece.target.shape), box)
                    if not into.flags.c_contiguous:
                        copies.append((into, data := np.empty(into.shape, into.dtype)))
                    receives.append((peer, data))
            self._worker.transfer([x for box in outboxes for x in box.due(turn)], receives)
            for into, data in copies:
                assign(into, data)
            with self._news:
                self._rounds += 1
                self._news.notify_all()

    def _messages(self, own: Order, peer: int) -> Iterator[tuple[int, np.ndarray]]:
        for turn, slab in enumerate(own):
            for source, window, peers in self._routes.sent[slab]:
                if peer in peers:
                    yield turn, contiguous(window.of(self._shards[source]))


_boxes = lru_cache(maxsize=4)(Boxes)


def _in_slab(source: pieces.Window, slabs: Slabs, index: tuple[int, ...]) -> tuple[slice, ...]:
    """The box of a piece that goes with a slab, if any does. One that is thin along a dimension
    goes first: it leaves one end of a shard for the other end of the next."""
    box = [slice(0, n) for n in source.shape]
    for (d, rows), k in zip(slabs.rows, index, strict=True):
        if source.shape[d] <= rows:
            box[d] = slice(0, 0 if k else source.shape[d])
        else:
            box[d] = source.within(d, k * rows, (k + 1) * rows)[1]
    return tuple(box) if all(side.start < side.stop for side in box) else ()


def _meets(spans: Spans, window: pieces.Window) -> np.ndarray:
    """Which tiles' boxes reach into the least box around a window."""
    ends = (sorted((start, start + step * (n - 1))) for start, (step,), (n,) in window.sides)
    sides = ((span.start <= last) & (first < span.stop) for span, (first, last) in zip(spans, ends))
    return reduce(np.logical_and, sides)


def _any(masks: Iterator[np.ndarray]) -> np.ndarray:
    return reduce(np.logical_or, masks, np.zeros((), bool))
