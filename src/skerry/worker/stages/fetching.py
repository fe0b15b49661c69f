"""Trading halos on a thread, a slab at a time, while a stage's tiles run.

Each rank sends its slabs in the order that suits its own tiles, and first tells its neighbours what
that is. A trade ends with its stage, whatever becomes of the tiles, so the messages of two
instructions never mix.
"""

import threading
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from functools import lru_cache
from typing import cast

import numpy as np

from skerry.errors import MeshError
from skerry.layout.tiles import inside
from skerry.net.transport import Message
from skerry.plan.slabs import Slabs
from skerry.plan.stages import Stage
from skerry.system.threads import in_background
from skerry.worker import memory
from skerry.worker.context import Worker
from skerry.worker.copying import assign
from skerry.worker.send_ahead import Outbox
from skerry.worker.spill import spill
from skerry.worker.stages.forms import Form
from skerry.worker.stages.routes import Order, Parts, Routes

_GLANCE = 0.1  # seconds between a waiting thread's looks for a cancellation


class Room(np.ndarray):
    """The value of a hidden halo. It passes for an empty array, so that it is never spilled."""

    halo: np.ndarray
    is_full = False
    rest: tuple[int, range] | None = None  # what is still to come, if the start was sent ahead

    def opened(self, slabs: Slabs) -> np.ndarray:
        if not (self.is_full or self.rest):
            dtype = slabs.exchange.results[0].dtype
            allocate = np.empty if spill.is_taking else memory.empty
            length = slabs.exchange.most_received // dtype.itemsize
            self.halo = memory.usage.count(allocate((length,), dtype))
        return self.halo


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
        wanted = []
        for slabs in self._stage.fetches:
            room = cast(Room, shards[slabs.place])
            wanted += [] if room.is_full else [replace(slabs, only=room.rest)]
            shards[slabs.place], room.is_full = room.opened(slabs), True
        return _Fetching(self._routes(*wanted), self._worker, dict(enumerate(shards)), shards)


class Trade:
    """Leaving its block finishes it, unless the worker is about to end."""

    def __init__(self, routes: Routes, worker: Worker, halos: dict[int, np.ndarray]) -> None:
        self._routes, self._worker, self._halos = routes, worker, halos
        self.results: list[np.ndarray] = []  # the stage's, once they have memory
        self._sources: Sequence[np.ndarray] = self.results
        self._order: Order = tuple(range(len(routes.sent)))
        self._theirs: tuple[Order, ...] | None = None  # of each sender
        self._thread: threading.Thread | None = None
        self._news, self._rounds, self._count = threading.Condition(), 0, len(routes.sent)
        self._error: BaseException | None = None
        self._parts: Parts = ()
        self._overlaps = bool(routes.senders or routes.receivers)

    def __enter__(self) -> "Trade":
        return self

    def __exit__(self, _: object, error: BaseException | None, __: object) -> None:
        if not isinstance(error, (MeshError, MemoryError)):
            self._finish()

    def take_turns(self) -> None:
        """Do not overlap with the tiles. That is up to each rank, as the messages are the same."""
        self._overlaps = False

    def start(self, form: Form, parts: Parts) -> None:
        """Go on behind the tiles."""
        self._parts = parts
        if self._overlaps:
            self._prepare(form)
            self._worker.is_overlapping = True
            self._thread = in_background(self._run_behind)

    def in_turn(self, part: int, between: Callable[[], None]) -> Iterator[range]:
        """The tiles of one thread. Each lot must have run before the next is asked for."""
        return self._lots(part, between) if self._thread else iter([self._parts[part]])

    def _prepare(self, form: Form) -> None:
        raise NotImplementedError

    def _lots(self, part: int, between: Callable[[], None]) -> Iterator[range]:
        raise NotImplementedError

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
            with self._worker.uncounted():
                self._worker.transfer([(peer, told) for peer in routes.receivers], heard)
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
        outboxes = [Outbox(self._worker, x, self._views(x)) for x in routes.receivers]
        for turn in range(self._count):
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

    def _views(self, peer: int) -> list[tuple[int, np.ndarray]]:
        return [
            (turn, window.of(self._sources[source]))
            for turn, slab in enumerate(self._order)
            for source, window, peers in self._routes.sent[slab]
            if peer in peers
        ]


class _Fetching(Trade):
    """A tile waits until what it reads has come, and what it writes over has left."""

    def __init__(
        self, routes: Routes, worker: Worker, halos: dict[int, np.ndarray], shards: list[np.ndarray]
    ) -> None:
        super().__init__(routes, worker, halos)
        self._sources = shards

    def take_turns(self) -> None:
        super().take_turns()
        self._finish()

    def _prepare(self, form: Form) -> None:
        self._order = self._routes.as_used(form.extents, self._parts)
        self._gate = self._routes.gate(form.extents, self._order, self._agree())

    def _lots(self, part: int, between: Callable[[], None]) -> Iterator[range]:
        def stalled() -> None:
            self._worker.cancellation_point()
            self._worker.note_stall()

        tiles, waiting = self._parts[part], between if part else stalled
        while tiles:
            rounds = self._wait_for(int(self._gate[tiles.start]), waiting)
            is_early = self._gate[tiles.start : tiles.stop] > rounds
            yield (ready := tiles[: is_early.argmax()] if is_early.any() else tiles)
            tiles = tiles[len(ready) :]
        if not part:  # This thread answers to the agent, and the others may yet have to wait.
            self._wait_for(self._count, waiting)
            between()


class _Sending(Trade):
    """A slab waits until the tiles have made it. If they are cut short, it goes as it is: the
    result is then void or has a fault, and so has all that is computed from it."""

    def __init__(
        self, routes: Routes, worker: Worker, halos: dict[int, np.ndarray], stage: Stage
    ) -> None:
        super().__init__(routes, worker, halos)
        self._stage, self._has_ended = stage, False

    def _prepare(self, form: Form) -> None:
        self._order, self._stops = self._routes.as_made(form, self._parts)
        self._reached = np.array([x.start for x in self._parts])

    def _lots(self, part: int, between: Callable[[], None]) -> Iterator[range]:
        tiles = self._parts[part]
        for stop in sorted({*self._stops[:, part].tolist(), tiles.stop}):
            if tiles.start < stop <= tiles.stop:
                yield range(int(self._reached[part]), stop)
                with self._news:
                    self._reached[part] = stop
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
