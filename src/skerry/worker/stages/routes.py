"""What one rank sends and receives in each slab of a stage's halos, and which tiles that concerns.

All tiles are handled at once, as masks over their grid.
"""

from collections.abc import Iterable, Sequence
from functools import lru_cache, reduce
from typing import NamedTuple

import numpy as np

from skerry.layout.tiles import Box
from skerry.plan.slabs import Slabs
from skerry.plan.stages import Stage
from skerry.worker import pieces
from skerry.worker.stages.boxes import Boxes, Spans
from skerry.worker.stages.forms import Form
from skerry.worker.stages.views import halo_pieces

Order = tuple[int, ...]  # the numbers of all the slabs, as one rank sends them
Parts = tuple[range, ...]  # the tiles that each thread begins with
Source = int | tuple[int, int]  # a place in the stage; or a halo's, and which of its copied edges

_boxes = lru_cache(maxsize=4)(Boxes)


class _Sent(NamedTuple):
    source: Source
    window: pieces.Window
    peers: list[int]


class _Received(NamedTuple):
    halo: int
    place: slice  # of the whole piece in that
    piece: pieces.Incoming
    box: Box  # of the piece


class Routes:
    def __init__(self, stage: Stage, halos: Sequence[Slabs], rank: int) -> None:
        self._stage, self._rank = stage, rank
        self.sent: list[list[_Sent]] = []
        self.received: list[dict[int, list[_Received]]] = []  # by peer
        for slabs in halos:
            self._add(slabs)
        self.receivers = sorted({peer for own in self.sent for x in own for peer in x.peers})
        self.senders = sorted({peer for own in self.received for peer in own})
        # Only a loop's first turn pays for these.
        self.as_used, self.gate = lru_cache(2)(self._as_used), lru_cache(2)(self._gate)
        self.as_made = lru_cache(2)(self._as_made)

    def _add(self, slabs: Slabs) -> None:
        exchange, rank = slabs.exchange, self._rank
        outgoing = pieces.outgoing(exchange.sources, exchange.results[0].layout, rank)
        for index in slabs.indices:
            self.sent.append(sent := [])
            self.received.append(received := dict[int, list[_Received]]())
            for k, (operand, window, peers) in enumerate(outgoing):
                if not (box := _in_slab(window, slabs, index)):
                    continue
                if slabs.sources:
                    sent.append(_Sent(slabs.sources[operand], window.part(box), peers))
                else:
                    copy = pieces.Window([(0, (1,), (n,)) for n in window.shape])
                    sent.append(_Sent((slabs.place, k), copy.part(box), peers))
            for piece, place in halo_pieces(exchange, rank):
                if box := _in_slab(piece.source, slabs, index):
                    part = _Received(slabs.place, place, piece, box)
                    received.setdefault(piece.peer, []).append(part)

    def _as_used(self, extents: tuple[int, ...], parts: Parts) -> Order:
        """For a stage that reads the halos: by how soon any thread comes to each slab."""
        boxes = _boxes(self._stage, self._rank, extents)
        times = _times(parts).reshape(boxes.grid)

        def first_use(slab: int) -> float:
            readers = (self._readers(boxes, slab, peer) for peer in self.received[slab])
            return float(np.where(_any([self._writers(boxes, slab), *readers]), times, 1).min())

        return tuple(sorted(range(len(self.sent)), key=first_use))

    def _gate(self, extents: tuple[int, ...], own: Order, theirs: tuple[Order, ...]) -> np.ndarray:
        """How many rounds each tile of such a stage must wait for."""
        boxes = _boxes(self._stage, self._rank, extents)
        rounds = np.zeros(boxes.grid, np.int64)
        for turn, slab in enumerate(own):
            readers = (self._readers(boxes, x[turn], peer) for peer, x in zip(self.senders, theirs))
            waiting = _any([self._writers(boxes, slab), *readers])
            rounds[np.broadcast_to(waiting, boxes.grid)] = turn + 1
        return rounds.ravel()

    def _as_made(self, form: Form, shares: Parts) -> tuple[Order, np.ndarray]:
        """For a stage that makes the source: the slabs as they are finished, and for each round the
        tile that each part must have come to. None ever does, if the stage's end is needed."""
        cells, lowered = dict[Source, Spans](form.lowered.written_once().items()), form.lowered
        parts, times = lowered.parts, _times(shares)
        stops = np.zeros((len(self.sent), len(parts)), np.int64)
        finished = np.zeros(len(self.sent))
        for slab, sent in enumerate(self.sent):
            late = (_overlaps(y.box, x.window) for x in sent for _, y, _ in lowered.last_copies)
            if not all(x.source in cells for x in sent) or any(late):
                stops[slab], finished[slab] = form.count + 1, 1
                continue
            makers = _any(_meets(cells[x.source], x.window) for x in sent)
            tiles = np.flatnonzero(np.broadcast_to(makers, form.grid))
            stops[slab] = [
                tiles[(x.start <= tiles) & (tiles < x.stop)].max(initial=-1) + 1 for x in parts
            ]
            finished[slab] = times[tiles].max(initial=0)
        order = np.argsort(finished, kind="stable")
        return tuple(order.tolist()), np.maximum.accumulate(stops[order])

    def _writers(self, boxes: Boxes, slab: int) -> np.ndarray:
        """The tiles whose cells lie over what the slab sends."""
        beneath: dict[Source | None, int] = {
            given: sink.slot for sink, given in zip(self._stage.sinks, self._stage.over)
        }
        sent = (x for x in self.sent[slab] if x.source in beneath)
        return _any(_meets(boxes.cells[beneath[x.source]], x.window) for x in sent)

    def _readers(self, boxes: Boxes, slab: int, peer: int) -> np.ndarray:
        """The tiles that need what the slab brings from a peer."""
        members = list(enumerate(self._stage.members, len(self._stage.inputs)))
        return _any(
            _meets(boxes.needed[slot], x.piece.target.part(x.box))
            for x in self.received[slab].get(peer, ())
            for slot, member in members
            if x.halo in member.operands and slot in boxes.needed
        )


def _in_slab(source: pieces.Window, slabs: Slabs, index: tuple[int, ...]) -> Box:
    """The box of a piece that goes with a slab, if any does. One that is thin along a dimension
    goes with the first: it leaves one end of a shard for the other end of the next."""
    sides = list(map(range, source.shape))
    for (d, rows), k in zip(slabs.rows, index, strict=True):
        if len(sides[d]) > rows:
            sides[d] = sides[d][source.within(d, k * rows, (k + 1) * rows)[1]]
        elif k:
            return ()
    if slabs.only:
        d, part = slabs.only
        sides[d] = range(max(part.start, sides[d].start), min(part.stop, sides[d].stop))
    return tuple(slice(x.start, x.stop) for x in sides) if all(sides) else ()


def _times(parts: Parts) -> np.ndarray:
    """When each tile begins, as a share of the stage's length."""
    return np.concatenate([np.arange(len(x)) / len(x) for x in parts])


def _hull(window: pieces.Window) -> list[list[int]]:
    """Its least and its greatest index along each dimension."""
    return [sorted((start, start + step * (n - 1))) for start, (step,), (n,) in window.sides]


def _overlaps(box: Sequence[tuple[int, int]], window: pieces.Window) -> bool:
    return all(a <= last and first < b for (a, b), (first, last) in zip(box, _hull(window)))


def _meets(spans: Spans, window: pieces.Window) -> np.ndarray:
    sides = ((x.start <= last) & (first < x.stop) for x, (first, last) in zip(spans, _hull(window)))
    return reduce(np.logical_and, sides)


def _any(masks: Iterable[np.ndarray]) -> np.ndarray:
    return reduce(np.logical_or, masks, np.zeros((), bool))
