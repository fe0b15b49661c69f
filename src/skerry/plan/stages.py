"""A stage: a run of steps with no collective between them, which workers take a tile at a time."""

import itertools
import math
from collections.abc import Sequence
from dataclasses import dataclass, replace
from fractions import Fraction
from functools import lru_cache
from typing import NamedTuple

from skerry.layout import Dim, DimMap, Spec
from skerry.layout.overlap import within
from skerry.plan.exchange import Exchange
from skerry.plan.maps import WHOLE, IndexingMap, Operand
from skerry.plan.rounds import in_pairs
from skerry.plan.slabs import Slabs
from skerry.plan.steps import Compute, Reading, Step

_SHORTEST_STACK = 8
_PAGE, _FEW_PAGES = 4096, 4


class Member(NamedTuple):
    step: Step
    operands: tuple[int, ...]  # slots: the stage's inputs, and then each member's one result


class Sink(NamedTuple):
    """A member of which the tiles cover every element just once."""

    slot: int
    loops: tuple[int | None, ...]  # the loop that cuts each dimension of its map's domain, if any


@dataclass(eq=False)
class Stage(Step):
    """The sinks say what a tile is. A worker derives from them the box that it needs of every other
    member, so a stage is right however its loops were chosen; they decide only what it costs."""

    inputs: tuple[Spec, ...]
    members: tuple[Member, ...]
    sinks: tuple[Sink, ...]  # the first are its results
    extents: tuple[int, ...]  # of a tile along each loop, outermost first
    over: tuple[int | None, ...]  # for each result, the input that it is written over
    scratch: int = 0
    lazy: bool = False  # its one result is not stored, but computed as the next step reads it
    any_tiles: bool = False  # then that step's own blocks would do as tiles
    released: tuple[int, ...] = ()  # inputs whose pages are given back as the tiles pass them
    fetches: tuple[Slabs, ...] = ()  # halos among the inputs that it trades as its tiles run
    sends: Slabs | None = None  # or the start of a result's own halo, into one more operand

    may_defer_error = True

    def __post_init__(self) -> None:
        self.alone = not (self.fetches or self.sends)
        self.decoded = sum(member.step.decoded for member in self.members)
        self.results = tuple(self.specs[sink.slot] for sink in self.sinks[: len(self.over)])
        if self.lazy:  # a reader runs one tile for each box, so no loop may cut a reduction
            assert len(self.sinks[0].loops) == len(self.results[0].shape)

    @property
    def specs(self) -> list[Spec]:
        return [*self.inputs, *(member.step.results[0] for member in self.members)]


@lru_cache(maxsize=8192)
def map_of(step: Step, operands: tuple[Spec, ...]) -> IndexingMap | None:
    """None for a barrier: a step that needs its operands whole, which costs time and no answer."""
    return step.indexing(operands)


def is_view(step: Step) -> bool:
    """Whether a stage can treat the step as another way to address its operands."""
    return step.view if type(step) is Compute else step.uniform or type(step) is Patches


def is_tiled(step: Step, operands: tuple[Spec, ...]) -> bool:
    """Whether a stage can compute it a tile at a time."""
    can_be = step.produces or (type(step) is Compute and not step.adds)
    indexing = map_of(step, operands) if can_be else None
    return indexing is not None and (step.produces or step.view or indexing.has_small_tiles)


def is_streamed(step: Step, operands: tuple[Spec, ...]) -> bool:
    """Whether its result can be read without ever being stored."""
    return (type(step) is Exchange and step.is_mostly_local) or is_tiled(step, operands)


@dataclass(eq=False)
class Patches(Step):
    """An exchange's result as a view: boxes of its operands, and of one more, the `Halo`."""

    exchange: Exchange

    view = True

    def __post_init__(self) -> None:
        self.results = self.exchange.results

    def indexing(self, operands: Sequence[Spec]) -> IndexingMap:
        local = self.exchange.indexing(operands)
        halo = [Operand(x.layout.dims, (WHOLE,)) for x in operands[len(local.operands) :]]
        return replace(local, operands=(*local.operands, *halo))


@dataclass(eq=False)
class Halo(Step):
    """Fetches only those pieces of an exchange's result that lie elsewhere, end to end."""

    exchange: Exchange
    # If it is hidden it only makes room, which stages fill. It counts a `share` of what they move.
    hidden: bool = False
    share: Fraction = Fraction(1)
    copies_edges: bool = False  # into that room, for stages that do not have its sources

    may_forget = trims = True

    def __post_init__(self) -> None:
        ((layout, dtype),), exchange = self.exchange.results, self.exchange
        length = exchange.most_received // dtype.itemsize
        self.results = (Spec(layout.replicated(layout.mesh, (length,)), dtype),)
        self.reading = Reading.EDGES if exchange.reads_boxes else Reading.SHARDS
        self.moved, self.scratch = exchange.moved, min(exchange.scratch, 2 * exchange.most_received)
        if self.hidden:
            self.moved, self.scratch = (
                int(self.moved * self.share),
                self.scratch * self.copies_edges,
            )

    @property
    def name(self) -> str:
        return self.exchange.name


@dataclass(eq=False)
class SlabExchange(Step):
    """An exchange whose source is never stored. Each round computes `rows` more of it along the
    dimension `dim`, and sends them. It does so in as many places as it has `lanes`."""

    exchange: Exchange
    dim: int
    rows: int
    lanes: int

    reading, may_forget, trims = Reading.IN_ORDER, True, True

    def __post_init__(self) -> None:
        ((source, maps),), (result,) = self.exchange.sources, self.exchange.results
        self.results, self.moved = self.exchange.results, self.exchange.moved
        old, new = source.dims[self.dim].longest, result.layout.dims[self.dim].longest
        span = _span(source.dims[self.dim], maps[self.dim])
        inner = range(span.start - span.start % self.rows + self.rows, span.stop, self.rows)
        slabs = list(itertools.pairwise([span.start, *inner, span.stop]))
        count = math.ceil(len(slabs) / self.lanes)
        self.slabs = [slabs[k::count] for k in range(count)]  # those of each round
        # A slab is there twice, as it is made and as it is sent, beside a piece from every peer.
        slab = source.largest * result.dtype.itemsize * self.rows // old
        arriving = self.exchange.most_received * min(1, self.rows / max(1, min(len(span), new)))
        self.scratch = (len(self.slabs[0]) + 1) * slab + math.ceil(2 * arriving)

    @staticmethod
    def suits(step: Step) -> bool:
        if type(step) is not Exchange or len(step.sources) > 1 or step.onto:
            return False
        return step.reads_boxes and step.results[0].layout.plain

    @property
    def name(self) -> str:
        return self.exchange.name


@dataclass(eq=False)
class CombiningExchange(Step):
    """An elementwise step of an array and of a move of that same array, such as `x + x.T`.

    Each chunk is combined as it arrives, so the moved copy is never whole, and a page of the array
    is released once both of its uses are over.
    """

    exchange: Exchange
    compute: Compute
    place: int  # of the moved operand, among the kernel's two
    sent: tuple[int, ...]  # the transpose of the array that the exchange takes
    beside: tuple[int, ...]  # and the one that is the kernel's other operand

    may_forget = trims = True
    is_stack = False  # then a slice of the leading dimensions needs only that slice of the array
    mirrored: tuple[int, ...] = ()  # two dimensions that the move swaps, if the rounds follow them
    order: tuple[int, ...] = ()  # of the dimensions, as the rounds take them, if it is not C order

    def __post_init__(self) -> None:
        self.results, self.moved = self.compute.results, self.exchange.moved
        self.exchange = exchange = replace(self.exchange, in_place=False)  # a copy, to be changed
        ((old, maps),), ((new, dtype),) = exchange.sources, exchange.results
        buffer = max(exchange.scratch, 2 * exchange.floor)

        def stays(d: int) -> bool:
            return (
                self.sent[d] == self.beside[d] == d and old.dims[d] is new.dims[d] and not maps[d]
            )

        leading = itertools.takewhile(stays, range(len(maps)))
        self.is_stack = math.prod(new.dims[d].longest for d in leading) >= _SHORTEST_STACK
        staying = [d for d in range(len(maps) - 1) if stays(d) and not any(maps)]
        row = min(old.dims[-1].longest, new.dims[-1].longest) * dtype.itemsize
        is_long = math.prod(new.dims[d].longest for d in staying) >= _SHORTEST_STACK
        # Every page has short rows for several peers, so all of those must go in the same round.
        if not self.is_stack and is_long and row < _PAGE and old.plain and new.plain:
            self.is_stack = True
            self.order = (*staying, *(d for d in range(len(maps)) if d not in staying))
        paired = in_pairs(old, new, dtype.itemsize, buffer)
        if paired and not (any(maps) or self.is_stack):
            exchange.rounds, exchange.scratch = paired
        # A result that lies transposed must be copied, which long rows are better off without.
        # Without phases, a page of the source waits longer, so more rows count as short.
        is_short = row * (2 if paired else 1) < _FEW_PAGES * _PAGE
        may_lie = is_short or self.beside == tuple(range(len(maps)))
        if may_lie and not (any(maps) or self.is_stack):
            self.mirrored = self._longest_swapped_pair()
        self.scratch = exchange.scratch

    def _longest_swapped_pair(self) -> tuple[int, ...]:
        """There is none unless the move is its own inverse, and a result fits in its source."""
        ((old, _),), ((new, dtype),) = self.exchange.sources, self.exchange.results
        clones = [self.beside.index(d) for d in self.sent]
        fits = old.plain and new.plain and dtype.itemsize == self.results[0].dtype.itemsize
        if not fits or any(clones[clone] != d for d, clone in enumerate(clones)):
            return ()
        pairs = [(d, clone) for d, clone in enumerate(clones) if d < clone]
        return max(pairs, key=lambda pair: min(new.dims[d].longest for d in pair), default=())

    @property
    def swaps(self) -> bool:
        """Whether each round reads just the elements that it makes, and so can write in place."""
        return bool(self.mirrored)

    @property
    def name(self) -> str:
        return self.exchange.name

    @property
    def title(self) -> str:
        return f"{self.name} and {self.compute.title}"


def _span(dim: Dim, mapping: DimMap | None) -> range:
    """The least stretch of each part that holds all that any part has to give."""
    if mapping is None or not dim.plain:
        return range(dim.longest)
    taken = [
        (run[k] - start)
        for start, stop in itertools.pairwise(dim.cuts)
        for source, _ in mapping.near((start, stop), (0, 2**62))
        if (run := source[(inside := within(source, start, stop)).start : inside.stop])
        for k in (0, -1)
    ]
    return range(min(taken, default=0), max(taken, default=-1) + 1)
