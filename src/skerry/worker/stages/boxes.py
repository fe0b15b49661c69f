"""The box of every member that each tile of a stage needs, worked back from the sinks.

All tiles are handled at once, as arrays over the grid of tiles. An array has length 1 along each
loop that it does not depend on, so they stay small however many tiles there are.
"""

import contextlib
import math
from collections.abc import Callable, Iterator, Sequence
from contextvars import ContextVar
from functools import reduce
from typing import Any

import numpy as np

from skerry.layout import Dim, DimMap
from skerry.plan.kernel import Shape
from skerry.plan.maps import IndexingMap
from skerry.plan.stages import Patches, Stage, is_view, map_of
from skerry.worker.stages.views import part_of, staying

_FAR = 2**60  # an empty span goes from here back to minus this, so that joining ignores it
_is_unwanted = ContextVar[Callable[[], bool]]("is_unwanted", default=bool)


@contextlib.contextmanager
def stopping_if(is_unwanted: Callable[[], bool]) -> Iterator[None]:
    """For lowering that may be given up. That of millions of tiles can take seconds."""
    token = _is_unwanted.set(is_unwanted)
    try:
        yield
    finally:
        _is_unwanted.reset(token)


def stopping_point() -> None:
    if _is_unwanted.get()():
        raise InterruptedError


class Span:
    """For each tile, an interval of one dimension. Equal spans are one object."""

    def __init__(self, start: np.ndarray, stop: np.ndarray) -> None:
        self.start, self.stop = start, stop
        self.length = np.maximum(stop - start, 0)
        self.first = np.where(self.length, start, 0)
        self.longest = int(self.length.max())


Spans = tuple[Span, ...]


class Shapes:
    """The sizes of a stage's members on one rank."""

    def __init__(self, stage: Stage, rank: int) -> None:
        self._stage, self._rank, self.specs = stage, rank, stage.specs
        self._mesh = self.specs[-1].layout.mesh
        self.shapes = [tuple(map(self._length, x.layout.dims)) for x in self.specs]

    def indexing(self, slot: int) -> IndexingMap:
        step, operands = self._stage.members[slot - len(self._stage.inputs)]
        indexing = map_of(step, tuple([self.specs[k] for k in operands]))
        assert indexing
        return indexing

    def domain(self, slot: int) -> Shape:
        """A member's shape, and the lengths of the dimensions that it reduces."""
        return tuple(map(self._length, self.indexing(slot).domain))

    def count_tiles(self, extents: Sequence[int]) -> Shape:
        """Along each loop."""
        counts = [1] * len(extents)
        for slot, loops in self._stage.sinks:
            for length, k in zip(self.domain(slot), loops, strict=True):
                if k is not None:
                    counts[k] = max(counts[k], -(-length // extents[k]))
        return tuple(counts)

    def _length(self, dim: Dim) -> int:
        return dim.lengths[part_of(self._mesh, dim.axes, self._rank)]


class Boxes(Shapes):
    """Bounds inference on one rank. It is also the `Arithmetic` of spans, in local indices."""

    def __init__(self, stage: Stage, rank: int, extents: Sequence[int]) -> None:
        super().__init__(stage, rank)
        self._known: dict[tuple[Any, ...], Span] = {}
        self.grid = self.count_tiles(extents)
        indices = np.indices(self.grid, sparse=True)

        def cut(length: int, k: int | None) -> Span:
            if k is None or not length:
                return self._span(0, length)
            start = indices[k] * extents[k]
            return self._span(start, np.minimum(start + extents[k], length))

        self.cells = {
            slot: tuple(map(cut, self.domain(slot), loops)) for slot, loops in stage.sinks
        }
        self.needed = {slot: cell[: len(self.shapes[slot])] for slot, cell in self.cells.items()}
        self.reduced: dict[int, Spans] = {}
        self.asked: dict[int, list[Spans]] = {}  # by each member, of its operands
        for slot in reversed(range(len(stage.inputs), len(self.specs))):
            if slot in self.needed:
                self._infer(slot)

    def hull(self, slot: int, within: Sequence[tuple[int, int]] | None) -> list[tuple[int, int]]:
        """The box around what is needed of a member: by all tiles, or by those that meet a box of
        the first sink. It has no sides if nothing is needed."""
        spans, cells = self.needed.get(slot, ()), self.cells[self._stage.sinks[0].slot]
        meets = [(cell.start < b) & (a < cell.stop) for cell, (a, b) in zip(cells, within or ())]
        chosen: Any = reduce(np.logical_and, [x.length > 0 for x in spans] + meets, np.True_)

        def ends(span: Span) -> tuple[int, int]:
            others = tuple(k for k, n in enumerate(span.start.shape) if n == 1)
            own = chosen.any(others, keepdims=True)
            return int(span.start[own].min()), int(span.stop[own].max())

        return list(map(ends, spans)) if chosen.any() else []

    def _infer(self, slot: int) -> None:
        step, operands = self._stage.members[slot - len(self._stage.inputs)]
        indexing, box = self.indexing(slot), self.needed[slot]
        if step.checksummed and indexing.grid:
            box = tuple(map(self._rounded, box, indexing.grid, self.shapes[slot]))
        if not is_view(step):
            box = self.needed[slot] = tuple(
                self.whole(indexing.domain[d]) if d in indexing.whole else span
                for d, span in enumerate(box)
            )
            to_the_end = tuple(map(self.whole, indexing.domain[len(box) :]))
            self.reduced[slot] = self.cells[slot][len(box) :] if slot in self.cells else to_the_end
            box += self.reduced[slot]
        self.asked[slot] = indexing.pull(box, self)
        for operand, spans in zip(operands, self.asked[slot]):
            # An operand that lies elsewhere along one dimension is not needed along any other.
            if type(step) is Patches and not all(span.longest for span in spans):
                spans = (self._span(0, 0),) * len(spans)
            self.needed[operand] = tuple(map(self._joined, self.needed.get(operand, spans), spans))

    def _rounded(self, span: Span, cell: int, length: int) -> Span:
        """Outwards, to whole cells."""
        stop = np.where(span.length, np.minimum(span.stop + -span.stop % cell, length), 0)
        return self._span(span.first - span.first % cell, stop)

    def whole(self, old: Dim) -> Span:
        return self._span(0, self._length(old))

    def summed(self, sides: list[Span], extra: int, new: list[Dim], old: Dim) -> Span:
        last = sum(span.first + span.length - 1 for span in sides) + extra
        stop = np.where(math.prod(span.length > 0 for span in sides), last + 1, 0)
        return self._span(sum(span.first for span in sides), stop)

    def moved(self, side: Span, mapping: DimMap | None, new: Dim, old: Dim) -> Span:
        """Only what lies on this rank counts, since the rest arrives in a halo."""
        stays = staying(self._mesh, self._rank, old, new, mapping)
        spans = [self._through(side, start, shown) for start, shown in stays]
        return reduce(self._joined, spans, self._span(0, 0))

    def regrouped(self, sides: list[Span], new: list[Dim], old: list[Dim]) -> list[Span]:
        after, before = list(map(self._length, new)), list(map(self._length, old))
        if 0 in before or math.prod(after) != math.prod(before):  # the shard is empty
            return list(map(self.whole, old))
        return self._regrouped(sides, after, before)

    def _through(self, span: Span, start: int, shown: range) -> Span:
        """What the part of `span` from `start` onwards shows."""
        if (key := (span, start, shown)) not in self._known:
            first = np.maximum(span.start - start, 0)
            last = np.minimum(span.stop - start, len(shown)) - 1
            low, high = (
                shown.start + np.where(first <= last, k, 0) * shown.step for k in (first, last)
            )
            low, high = (low, high) if shown.step > 0 else (high, low)
            self._known[key] = self._span(low, np.where(first <= last, high + 1, 0))
        return self._known[key]

    def _regrouped(self, need: list[Span], after: list[int], before: list[int]) -> list[Span]:
        """The least box, whole within its first long side, that holds the same stretch."""
        if len(after) == len(before) == 1:
            return need
        first: Any = 0
        last: Any = 0
        for span, length in zip(need, after, strict=True):
            first, last = first * length + span.first, last * length + span.first + span.length - 1
        some, alone, box = math.prod(span.length > 0 for span in need), np.True_, []
        for d, length in enumerate(before):
            inner = math.prod(before[d + 1 :])
            low, high = first // inner % length, last // inner % length
            stop = np.where(some, np.where(alone, high + 1, length), 0)
            box.append(self._span(np.where(alone, low, 0), stop))
            alone = alone & (low == high)
        return box

    def _joined(self, a: Span, b: Span) -> Span:
        if a is b or not a.longest:
            return b
        if (a, b) not in self._known:
            self._known[a, b] = self._span(np.minimum(a.start, b.start), np.maximum(a.stop, b.stop))
        return self._known[a, b]

    def _span(self, start: Any, stop: Any) -> Span:
        if type(start) is type(stop) is int and (known := self._known.get((start, stop))):
            return known
        stopping_point()
        some = np.less(start, stop)
        ends = np.array([np.where(some, start, _FAR), np.where(some, stop, -_FAR)], np.int64)
        if ends.ndim == 1:
            ends = ends.reshape(2, *[1] * len(self.grid))
        for k in range(1, ends.ndim):  # forget the loops that make no difference
            if ends.shape[k] > 1 and (ends == (head := ends.take([0], k))).all():
                ends = head
        key = ends.shape, ends.tobytes()
        known = self._known.get(key) or self._known.setdefault(key, Span(*ends))
        if type(start) is type(stop) is int:
            self._known[start, stop] = known
        return known
