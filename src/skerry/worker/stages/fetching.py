"""Trading halos on a thread, a slab at a time, while a stage's tiles run.

Each rank sends its slabs in the order that suits its own tiles, and first tells its neighbours what
that is. A trade ends with its stage, whatever becomes of the tiles, so the messages of two
instructions never mix.
"""

import abc
import threading
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from functools import lru_cache, partial
from typing import cast

import numpy as np

from skerry.errors import MeshError
from skerry.layout.tiles import inside
from skerry.net.transport import Message
from skerry.plan.slabs import Slabs
from skerry.plan.stages import Halo, Stage
from skerry.system.threads import in_background
from skerry.worker import memory, pieces
from skerry.worker.context import Worker
from skerry.worker.copying import assign
from skerry.worker.lazy import Local
from skerry.worker.send_ahead import Outbox
from skerry.worker.spill import spill
from skerry.worker.stages.forms import Form
from skerry.worker.stages.routes import Order, Parts, Routes, Source

_GLANCE = 0.1  # seconds between a waiting thread's looks for a cancellation

Waiting = Callable[[], None] | None  # what a thread then calls, unless it is the main one


class Room(np.ndarray):
    """The value of a hidden halo. It passes for an empty array, so that it is never spilled."""

    halo: np.ndarray
    is_full = False
    rest: tuple[int, range] | None = None  # what is still to come, if the start was sent ahead
    edges: Sequence[np.ndarray] = ()  # copies of what this rank is to send

    @classmethod
    def of(cls, halo: Halo, sources: list[Local], rank: int) -> "Room":
        room, exchange = cls(0), halo.exchange
        if halo.copies_edges:
            outgoing = pieces.outgoing(exchange.sources, exchange.results[0].layout, rank)
            views = (window.of(sources[k]) for k, window, _ in outgoing)
            room.edges = [_counted_copy(view) for view in views]
        return room

    def opened(self, slabs: Slabs) -> np.ndarray:
        if not (self.is_full or self.rest):
            dtype = slabs.exchange.results[0].dtype
            allocate = np.empty if spill.is_taking else memory.empty
            length = slabs.exchange.most_received // dtype.itemsize
            self.halo = memory.usage.count(allocate((length,), dtype))
        return self.halo


def _counted_copy(view: np.ndarray) -> np.ndarray:
    assign(copy := np.empty(view.shape, view.dtype), view)
    return memory.usage.count(copy)


class Trades:
    """A stage's, one for each time that it runs."""

    def __init__(self, stage: Stage, worker: Worker) -> None:
        self._stage, self._worker = stage, worker
        self._routes = lru_cache(2)(lambda *halos: Routes(stage, halos, worker.rank))

    def begin(self, shards: list[np.ndarray]) -> "Trade":
        """Each `Room` among the `shards` gives way to its halo, or is taken out."""
        if (slabs := self._stage.sends) and slabs.only:
            room = cast(Room, shards.pop())
            halos, (d, first) = {slabs.place: room.opened(slabs)}, slabs.only
            room.rest = d, range(first.stop, slabs.exchange.results[0].shape[d])
            return _Sending(self._routes(slabs), self._worker, halos, self._stage)
        wanted, sources = [], dict[Source, np.ndarray](enumerate(shards))
        for slabs in self._stage.fetches:
            room = cast(Room, shards[slabs.place])
            wanted += [] if room.is_full else [replace(slabs, only=room.rest)]
            sources.update(((slabs.place, k), edge) for k, edge in enumerate(room.edges))
            shards[slabs.place], room.is_full, room.edges = room.opened(slabs), True, ()
        return _Fetching(self._routes(*wanted), self._worker, dict(enumerate(shards)), sources)


class Trade(abc.ABC):
    """Leaving its block finishes it, unless the worker is about to end."""

    def __init__(self, routes: Routes, worker: Worker, halos: dict[int, np.ndarray]) -> None:
        self._routes, self._worker, self._halos = routes, worker, halos
        self.results: list[np.ndarray] = []  # the stage's, once they have memory
        self._earlier = tuple(np.frombuffer(worker.earlier_choice() or b"", np.int32).tolist())
        self._order: Order = self._earlier or tuple(range(len(routes.sent)))
        self._theirs: tuple[Order, ...] | None = None  # of each sender
        self._thread: threading.Thread | None = None
        self._news, self._rounds, self._count = threading.Condition(), 0, len(routes.sent)
        self._error: BaseException | None = None
        self._overlaps = bool(routes.senders or routes.receivers)

    def __enter__(self) -> "Trade":
        return self

    def __exit__(self, _: object, error: BaseException | None, __: object) -> None:
        if not isinstance(error, (MeshError, MemoryError)):
            self._finish()

    def take_turns(self) -> None:
        """Do not overlap with the tiles. That is up to each rank, as the messages are the same."""
        self._overlaps = False

    def start(self, form: Form, shares: Parts) -> None:
        """Go on behind the tiles, of which each thread begins with one of these `shares`."""
        if self._overlaps:
            self._prepare(form, shares)
            self._worker.is_overlapping = True
            try:
                self._thread = in_background(self._run_behind)
            except RuntimeError:  # The user may have no more threads.
                self._worker.is_overlapping = False
                self.take_turns()

    def in_turn(self, part: range, waiting: Waiting) -> Iterator[range]:
        """A part's tiles. Each lot must have run before the next is asked for."""
        return self._lots(part, waiting) if self._thread else iter([part])

    def catch_up(self) -> None:  # noqa: B027
        """For the main thread, which answers to the agent, when it has no more tiles."""

    @abc.abstractmethod
    def _prepare(self, form: Form, shares: Parts) -> None: ...

    @abc.abstractmethod
    def _lots(self, part: range, waiting: Waiting) -> Iterator[range]: ...

    @abc.abstractmethod
    def _source(self, source: Source) -> np.ndarray: ...

    def _ready(self, rounds: int) -> int:
        """Wait until the sources of so many rounds may be read, and say of how many they may."""
        return self._count

    def _finish(self) -> None:
        if self._thread:
            self._wait_for(self._count, self._worker.note_stall)
            self._thread.join()
            self._worker.is_overlapping = False
            self._worker.note_work()
        elif not self._rounds:
            self._run()

    def _agree(self) -> tuple[Order, ...]:
        if self._theirs is None:
            routes, told = self._routes, np.array(self._order, np.int32)
            heard = [(peer, np.empty_like(told)) for peer in routes.senders]
            self._worker.declare(told, routes.receivers, heard)
            self._theirs = tuple(tuple(order.tolist()) for _, order in heard)
        return self._theirs

    def _wait_for(self, rounds: int, waiting: Callable[[], None]) -> int:
        while self._rounds < rounds:
            if self._error:
                raise self._error
            waiting()
            with self._news:
                self._news.wait_for(lambda: self._rounds >= rounds or self._error, _GLANCE)
        return self._rounds

    def _run_behind(self) -> None:
        try:
            self._run()
        except BaseException as error:
            # Any other kind would be taken for a fault in the data, with the peers left waiting.
            is_fatal = isinstance(error, (MeshError, MemoryError))
            with self._news:
                self._error = error if is_fatal else MeshError(f"a halo failed: {error!r}")
                self._news.notify_all()

    def _run(self) -> None:
        routes, theirs = self._routes, self._agree()
        turns = range(self._count)
        outboxes = [
            Outbox(self._worker, x, turns, partial(self._views, x)) for x in routes.receivers
        ]
        for turn in turns:
            ready, receives, copies = self._ready(turn + 1), list[Message](), []
            spill.trim()
            for peer, order in zip(routes.senders, theirs, strict=True):
                for halo, place, piece, box in routes.received[order[turn]].get(peer, ()):
                    data = into = inside(self._halos[halo][place].reshape(piece.target.shape), box)
                    if not into.flags.c_contiguous:
                        copies.append((into, data := np.empty(into.shape, into.dtype)))
                    receives.append((peer, data))
            self._worker.transfer([x for box in outboxes for x in box.due(turn, ready)], receives)
            for into, data in copies:
                assign(into, data)
            with self._news:
                self._rounds += 1
                self._news.notify_all()

    def _views(self, peer: int, turn: int) -> list[np.ndarray]:
        sent = self._routes.sent[self._order[turn]]
        return [window.of(self._source(source)) for source, window, peers in sent if peer in peers]


class _Fetching(Trade):
    """A tile waits until what it reads has come, and what it writes over has left."""

    def __init__(
        self,
        routes: Routes,
        worker: Worker,
        halos: dict[int, np.ndarray],
        sources: dict[Source, np.ndarray],
    ) -> None:
        super().__init__(routes, worker, halos)
        self._sources = sources

    def _source(self, source: Source) -> np.ndarray:
        return self._sources[source]

    def take_turns(self) -> None:
        super().take_turns()
        self._finish()

    def _prepare(self, form: Form, shares: Parts) -> None:
        self._order = self._earlier or self._routes.as_used(form.extents, shares)
        self._gate = self._routes.gate(form.extents, self._order, self._agree())

    def _lots(self, part: range, waiting: Waiting) -> Iterator[range]:
        tiles = part
        while tiles:
            rounds = self._wait_for(int(self._gate[tiles.start]), waiting or self._stall)
            is_early = self._gate[tiles.start : tiles.stop] > rounds
            yield (ready := tiles[: is_early.argmax()] if is_early.any() else tiles)
            tiles = tiles[len(ready) :]

    def catch_up(self) -> None:
        if self._thread:  # The other threads may yet have to wait.
            self._wait_for(self._count, self._stall)
            self._worker.note_work()

    def _stall(self) -> None:
        self._worker.cancellation_point()
        self._worker.note_stall()


class _Sending(Trade):
    """A slab waits until the tiles have made it. If they are cut short, it goes as it is: the
    result is then void or has a fault, and so has all that is computed from it."""

    def __init__(
        self, routes: Routes, worker: Worker, halos: dict[int, np.ndarray], stage: Stage
    ) -> None:
        super().__init__(routes, worker, halos)
        self._stage, self._has_ended = stage, False

    def _source(self, source: Source) -> np.ndarray:
        return self.results[cast(int, source)]

    def _prepare(self, form: Form, shares: Parts) -> None:
        made, stops = self._routes.as_made(form, shares)
        self._order = self._earlier or made
        self._stops = stops[np.maximum.accumulate(np.argsort(made)[list(self._order)])]
        self._parts = form.lowered.parts
        self._reached = np.array([x.start for x in self._parts])

    def _lots(self, part: range, waiting: Waiting) -> Iterator[range]:
        k = self._parts.index(part)
        for stop in sorted({*self._stops[:, k].tolist(), part.stop}):
            if part.start < stop <= part.stop:
                yield range(int(self._reached[k]), stop)
                with self._news:
                    self._reached[k] = stop
                    self._news.notify_all()

    def _ready(self, rounds: int) -> int:
        def made() -> int:
            return self._count if self._has_ended else (self._stops <= self._reached).all(1).sum()

        with self._news:
            self._news.wait_for(lambda: made() >= rounds)
            return made()

    def _finish(self) -> None:
        for layout, dtype in self._stage.results[len(self.results) :]:
            shape = layout.local_shape(self._worker.rank)
            self.results.append(np.broadcast_to(np.zeros((), dtype), shape))
        with self._news:
            self._has_ended = True
            self._news.notify_all()
        super()._finish()
