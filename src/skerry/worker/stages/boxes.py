"""The box of every member that each tile of a stage needs, worked back from the sinks.

All tiles are handled at once, as arrays over the grid of tiles. An array has length 1 along each
loop that it does not depend on, so they stay small however many tiles there are.
"""

import math
from collections.abc import Sequence
from functools import reduce
from typing import Any, NamedTuple

import numpy as np

from skerry.plan.kernel import Shape, Strided
from skerry.plan.stages import Patches, Stage, access, is_view
from skerry.plan.steps import Compute
from skerry.plan.views import Reshape
from skerry.worker import pieces

_FAR = 2**60  # an empty span goes from here back to minus this, so that joining ignores it


class Span:
    """For each tile, an interval of one dimension. Equal spans are one object."""

    def __init__(self, start: np.ndarray, stop: np.ndarray) -> None:
        self.start, self.stop = start, stop
        self.length = np.maximum(stop - start, 0)
        self.first = np.where(self.length, start, 0)
        self.longest = int(self.length.max())


Spans = tuple[Span, ...]


class Piece(NamedTuple):
    """A box of a `Patches` view that comes from one operand."""

    operand: int
    sides: tuple[tuple[int, range], ...]  # for each dimension: where it starts, and what it shows


class Boxes:
    def __init__(self, stage: Stage, rank: int, extents: Sequence[int]) -> None:
        self._stage, self._rank, self.specs = stage, rank, stage.specs
        self.shapes = [x.layout.local_shape(rank) for x in self.specs]
        self._known: dict[tuple[Any, ...], Span] = {}
        counts = [1] * len(extents)
        for slot, loops in stage.sinks:
            for length, k in zip(self.domain(slot), loops, strict=True):
                if k is not None:
                    counts[k] = max(counts[k], -(-length // extents[k]))
        self.grid = tuple(counts)
        indices = np.indices(counts, sparse=True)

        def cut(length: int, k: int | None) -> Span:
            if k is None or not length:
                return self.whole(length)
            start = indices[k] * extents[k]
            return self._span(start, np.minimum(start + extents[k], length))

        self.own = {slot: tuple(map(cut, self.domain(slot), loops)) for slot, loops in stage.sinks}
        self.needed = {slot: own[: len(self.shapes[slot])] for slot, own in self.own.items()}
        self.reduced: dict[int, Spans] = {}
        self.asked: dict[int, list[Spans]] = {}  # by each member, of its operands
        for slot in reversed(range(len(stage.inputs), len(self.specs))):
            step, operands = stage.members[slot - len(stage.inputs)]
            if slot in self.needed:
                asked = self.asked[slot] = (self._of_view if is_view(step) else self._of_kernel)(
                    slot
                )
                for operand, spans in zip(operands, asked):
                    known = self.needed.get(operand, spans)
                    self.needed[operand] = tuple(map(self._joined, known, spans))

    def domain(self, slot: int) -> Shape:
        """A member's shape, and the lengths of the dimensions that it reduces."""
        step, operands = self._stage.members[slot - len(self._stage.inputs)]
        found = access(step, tuple(self.specs[k] for k in operands))
        reduced = found.reduced if found else ()
        return (*self.shapes[slot], *(self.shapes[operands[0]][d] for d in reduced))

    def whole(self, length: int) -> Span:
        return self._span(0, length)

    def _of_kernel(self, slot: int) -> list[Spans]:
        step, operands = self._stage.members[slot - len(self._stage.inputs)]
        found, shape = access(step, tuple(self.specs[k] for k in operands)), self.shapes[slot]
        assert found
        need = self.needed[slot] = tuple(
            self.whole(shape[d]) if d in found.whole else span
            for d, span in enumerate(self.needed[slot])
        )
        everything = tuple(map(self.whole, self.domain(slot)[len(shape) :]))
        self.reduced[slot] = self.own[slot][len(shape) :] if slot in self.own else everything
        spans = [*need, *self.reduced[slot]]
        for d, extra in enumerate(found.reach):
            spans[d] = self._span(spans[d].start, spans[d].stop + extra) if extra else spans[d]
        return [
            tuple(self.whole(n) if d is None else spans[d] for d, n in zip(dims, self.shapes[k]))
            for dims, k in zip(found.operands, operands, strict=True)
        ]

    def _of_view(self, slot: int) -> list[Spans]:
        step, operands = self._stage.members[slot - len(self._stage.inputs)]
        need = self.needed[slot]
        if type(step) is Patches:
            found, count = local_pieces(step, self._rank), len(step.exchange.sources)
            return [
                self._of_pieces(need, [piece for piece in found if piece.operand == k])
                for k in range(count + step.exchange.onto)
            ]
        if type(step) is not Compute:
            return []
        old, new = self.specs[operands[0]].shape, self.specs[slot].shape
        shape = self.shapes[operands[0]]
        spans = list(map(self.whole, shape))
        if isinstance(step.kernel, Strided):
            sources = step.kernel.sources(old, new)
            for d in {*sources} - {None}:
                assert d is not None
                own = [need[k] for k, source in enumerate(sources) if source == d]
                last = sum(span.first + span.length - 1 for span in own)
                stop = np.where(math.prod(span.length > 0 for span in own), last + 1, 0)
                spans[d] = self._span(sum(span.first for span in own), stop)
        elif 0 not in shape:
            for before, after in Reshape.groups(old, new):
                lengths = [self.shapes[slot][d] for d in after]
                found_spans = self._regrouped(
                    [need[d] for d in after], lengths, [shape[d] for d in before]
                )
                for d, span in zip(before, found_spans, strict=True):
                    spans[d] = span
        return [tuple(spans)]

    def _of_pieces(self, need: Spans, found: list[Piece]) -> Spans:
        return tuple(
            reduce(
                self._joined,
                (self._through(span, *side) for side in {x.sides[d] for x in found}),
                self.whole(0),
            )
            for d, span in enumerate(need)
        )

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
        some, alone, found = math.prod(span.length > 0 for span in need), np.True_, []
        for d, length in enumerate(before):
            inner = math.prod(before[d + 1 :])
            low, high = first // inner % length, last // inner % length
            stop = np.where(some, np.where(alone, high + 1, length), 0)
            found.append(self._span(np.where(alone, low, 0), stop))
            alone = alone & (low == high)
        return found

    def _joined(self, a: Span, b: Span) -> Span:
        if a is b or not a.longest:
            return b
        if (a, b) not in self._known:
            self._known[a, b] = self._span(np.minimum(a.start, b.start), np.maximum(a.stop, b.stop))
        return self._known[a, b]

    def _span(self, start: Any, stop: Any) -> Span:
        if type(start) is type(stop) is int and (found := self._known.get((start, stop))):
            return found
        some = np.less(start, stop)
        ends = np.array([np.where(some, start, _FAR), np.where(some, stop, -_FAR)], np.int64)
        if ends.ndim == 1:
            ends = ends.reshape(2, *[1] * len(self.grid))
        for k in range(1, ends.ndim):  # forget the loops that make no difference
            if ends.shape[k] > 1 and (ends == (head := ends.take([0], k))).all():
                ends = head
        key = ends.shape, ends.tobytes()
        found = self._known.get(key) or self._known.setdefault(key, Span(*ends))
        if type(start) is type(stop) is int:
            self._known[start, stop] = found
        return found


def local_pieces(step: Patches, rank: int) -> list[Piece]:
    """Later pieces lie over earlier ones."""
    exchange, layout = step.exchange, step.results[0].layout
    everything = tuple((0, range(n)) for n in layout.local_shape(rank))
    found = [Piece(len(exchange.sources), everything)] if exchange.onto else []
    for piece in pieces.incoming(exchange.sources, layout, rank):
        if piece.peer == rank:
            sides = (
                (to, range(start, start + step * n, step))
                for (start, (step,), (n,)), (to, _, _) in zip(
                    piece.source.sides, piece.target.sides
                )
            )
            found.append(Piece(piece.operand, tuple(sides)))
    return found
