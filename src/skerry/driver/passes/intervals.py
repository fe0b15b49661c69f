"""Bounds inference before tiles have a size: what a tile needs, as a function of the loops.

Each dimension of each sink starts with a loop of its own, and loops that meet on a value become
one. It is an estimate, for the largest shard. The workers find the exact boxes, so a poor one costs
time or memory, and never an answer.
"""

import math
from collections.abc import Callable, Sequence
from enum import IntEnum
from functools import lru_cache
from typing import NamedTuple

from skerry.driver.passes.terms import Kind, Term
from skerry.layout import Dim, DimMap
from skerry.layout.overlap import overlap


class Price(IntEnum):
    """What cutting a loop would cost. The cheapest are cut first."""

    FREE = 0
    CARRIED = 1  # a reduction goes on from tile to tile
    MARGINS = 2  # neighbouring tiles compute some of the same elements
    NEVER = 3  # some member would be computed whole for every tile


class Loop:
    def __init__(self, sink: Term, length: int, price: Price) -> None:
        self.sinks, self.length, self.price = {sink}, length, price
        self.extent, self.margin = length, 0
        self._joined: Loop | None = None

    @property
    def root(self) -> "Loop":
        loop = self
        while loop._joined:
            loop = loop._joined
        return loop

    @property
    def count(self) -> int:
        return -(-self.length // self.extent)

    def join(self, other: "Loop") -> bool:
        """Two dimensions of one sink cannot be cut as one."""
        a, b = self.root, other.root
        if a is not b and a.sinks.isdisjoint(b.sinks):
            a.sinks |= b.sinks
            a.length = a.extent = max(a.length, b.length)
            a.price, b._joined = max(a.price, b.price), a
        return self.root is other.root


# A stage of hundreds of steps has only a few different offsets, so these sums are remembered.
Offsets = tuple[float, ...]  # one for each part, or one for all


@lru_cache(maxsize=4096)
def _margin(scale: float, low: Offsets, high: Offsets) -> int:
    return int(max(0, *(b - a for a, b in zip(low, high)))) + (abs(scale) < 1)


@lru_cache(maxsize=4096)
def _shifted(ends: Offsets, step: int, by: Offsets) -> Offsets:
    pairs = zip(ends * (len(by) // len(ends)), by)
    return tuple(a * step + b if math.isfinite(b) else b for a, b in pairs)


@lru_cache(maxsize=4096)
def _outer(pick: Callable[[float, float], float], a: Offsets, b: Offsets) -> Offsets:
    parts = max(len(a), len(b))
    return tuple(map(pick, a * (parts // len(a)), b * (parts // len(b))))


class Interval(NamedTuple):
    """A tile from a to b needs from `a * scale + low` to `b * scale + high`, on each part."""

    loop: Loop | None
    size: int  # how much that is if the loop is not cut
    scale: float = 1
    low: Offsets = (0,)
    high: Offsets = (0,)
    block: int = 0  # if it is known that each index stands for just so many of the loop's, from 0

    @property
    def margin(self) -> int:
        return _margin(self.scale, self.low, self.high)

    @property
    def extent(self) -> int:
        loop = self.loop and self.loop.root
        if loop is None or loop.extent == loop.length:
            return self.size
        if self.block and not loop.extent % self.block:
            return min(self.size, loop.extent // self.block + _margin(1, self.low, self.high))
        return min(self.size, math.ceil(loop.extent * abs(self.scale)) + self.margin)


Side = tuple[Interval, ...]  # one dimension: several, if it is a reshape of several
Box = tuple[Side, ...]


def elements(box: Box) -> int:
    """In one tile."""
    total = 1
    for side in box:
        length = 1
        for interval in side:  # within a side that is longer than 1, the rest are whole
            length *= interval.extent if length == 1 else interval.size
        total *= length
    return total


def infer(
    members: Sequence[Term], sinks: Sequence[Term]
) -> tuple[dict[Term, Box], dict[Term, Box]]:
    """What each sink has to itself in a tile, and what is needed of every term. Both end with the
    dimensions that the term reduces."""
    cells: dict[Term, Box] = {}
    needs: dict[Term, Box] = {}
    # A worker may shorten the tiles of a sum, unless they read a file.
    is_as_cut = any(x.step.is_file for x in members) or not any(x.is_reduction for x in sinks)
    has_blocks = is_as_cut and any(x.step.foreign for x in members)
    arithmetic, is_sink = _Arithmetic(has_blocks), set(sinks)
    for term in reversed(members):
        indexing = term.map
        dims, reduced = indexing.domain[: indexing.ndim], indexing.domain[indexing.ndim :]
        whole = indexing.whole if term.kind is Kind.KERNEL else ()
        if grid := indexing.grid if term.step.checksummed else ():
            whole += tuple(d for d, length in enumerate(grid) if length >= dims[d].longest)
        rest = tuple(map(arithmetic.whole, reduced))
        if term in is_sink:
            cell = tuple(
                arithmetic.whole(dim) if d in whole else _looped(term, dim, Price.FREE)
                for d, dim in enumerate(dims)
            )
            if term not in needs:  # otherwise its readers need it finished
                rest = tuple(_looped(term, dim, Price.CARRIED) for dim in reduced)
            cells[term] = cell + rest
            needs[term] = _joined(needs.get(term, cell), cell, dims)
        box = tuple(map(_rounded, needs[term], grid, dims)) if grid else needs[term]
        if whole:
            box = tuple(arithmetic.whole(dims[d]) if d in whole else x for d, x in enumerate(box))
        box = needs[term] = box + rest if rest else box
        for operand, asked in zip(term.data, indexing.pull(box, arithmetic)):
            known = needs.get(operand, asked)
            needs[operand] = _joined(known, asked, operand.spec.layout.dims)
    return cells, needs


def _looped(sink: Term, dim: Dim, price: Price) -> Side:
    length = dim.longest
    return (Interval(Loop(sink, length, price) if length > 1 else None, length),)


def _rounded(side: Side, length: int, dim: Dim) -> Side:
    """With the margins that it may take to reach multiples of `length`."""
    if length == 1:
        return side
    x, margin = _in_whole_rows(side), length - 1
    low, high = tuple(end - margin for end in x.low), tuple(end + margin for end in x.high)
    return (Interval(x.loop, min(dim.longest, x.size + 2 * margin), x.scale, low, high),)


def extended(side: Side, extra: int) -> Side:
    *outer, last = side
    high = tuple(end + extra for end in last.high)
    return (*outer, last._replace(size=last.size + extra, high=high)) if extra else side


class _Arithmetic:
    def __init__(self, has_blocks: bool) -> None:
        """If the stage `has_blocks` of a user's function, its tiles may be cut on their edges."""
        self._has_blocks = has_blocks

    def whole(self, old: Dim) -> Side:
        return (Interval(None, old.longest),)

    def summed(self, sides: list[Side], extra: int, new: list[Dim], old: Dim) -> Side:
        return extended(sides[0], extra + sum(side[0].size - 1 for side in sides[1:]))

    def moved(self, side: Side, mapping: DimMap | None, new: Dim, old: Dim) -> Side:
        step, low, high, size = _offsets(old, new, mapping)
        interval, parts = _in_whole_rows(side), len(low)
        if not step or len(interval.low) not in (1, parts):
            return self.whole(old)
        first, last = (interval.low, interval.high)[:: 1 if step > 0 else -1]
        low, high, scale = (
            _shifted(first, step, low),
            _shifted(last, step, high),
            interval.scale * step,
        )
        size = min(size, (interval.size - 1) * abs(step) + 1 + _margin(scale, low, high))
        return (Interval(interval.loop, size, scale, low, high),)

    def regrouped(self, sides: list[Side], new: list[Dim], old: list[Dim]) -> list[Side]:
        intervals, sizes = [x for side in sides for x in side], [dim.longest for dim in old]
        if len(old) == 1:
            return [tuple(intervals)]
        long = [x for x in intervals if x.size > 1]
        if [x.size for x in long] == [n for n in sizes if n > 1]:
            return [(long.pop(0),) if dim.longest > 1 else self.whole(dim) for dim in old]
        # A stretch of the first new dimension takes whole rows.
        inner = math.prod(x.size for x in intervals[1:])
        scale = intervals[0].scale * inner / max(1, math.prod(sizes[1:]))
        first, (block, rest) = intervals[0], divmod(math.prod(sizes[1:]), max(1, inner))
        is_aligned = (
            self._has_blocks and first.scale == 1 and not any([rest, *first.low, *first.high])
        )
        rows = Interval(first.loop, sizes[0], scale, block=block * is_aligned)
        return [(rows,), *map(self.whole, old[1:])]


def _in_whole_rows(side: Side) -> Interval:
    """A side that is a reshape of several, as one interval: only its outermost may then be cut."""
    outer, *inner = side
    if not inner:
        return outer
    row = math.prod(x.size for x in inner)
    low, high = (_shifted(ends, row, (0,) * len(ends)) for ends in (outer.low, outer.high))
    return Interval(outer.loop, outer.size * row, outer.scale * row, low, high)


@lru_cache(maxsize=4096)
def _offsets(old: Dim, new: Dim, mapping: DimMap | None) -> tuple[int, Offsets, Offsets, int]:
    """The step from one element to the next, or 0 if it varies; on each part, the least and the
    greatest offset; and the most that any part spans."""
    fewer, more = sorted((old.axes, new.axes), key=len)
    # With as many parts, the further axes have length 1, so each rank has the same part of both.
    is_in_step = old.parts == new.parts and fewer == tuple(axis for axis in more if axis in fewer)
    if old.parts > 1 and not is_in_step:
        return 0, (0,), (0,), old.longest
    by_part = [overlap(old, part % old.parts, new, part, mapping) for part in range(new.parts)]
    steps = {run.source_steps[0] for runs in by_part for run in runs if run.shape[0] > 1} or {1}
    step, low, high, size = steps.pop(), [], [], 1
    for runs in by_part:
        offsets = [run.source_start - step * run.target_start for run in runs]
        low.append(min(offsets, default=math.inf))
        high.append(max(offsets, default=-math.inf))
        ends = [run.source_start + k * step for run in runs for k in (0, run.shape[0] - 1)]
        size = max(size, max(ends, default=0) - min(ends, default=0) + 1)
    return 0 if steps else step, tuple(low), tuple(high), size


def _joined(a: Box, b: Box, dims: Sequence[Dim]) -> Box:
    return a if a is b else tuple(map(_joined_side, a, b, dims))


def _joined_side(a: Side, b: Side, dim: Dim) -> Side:
    if a is b or a == b:
        return a
    joined = []
    for x, y in zip(a, b):
        parts = max(len(x.low), len(y.low))
        alike = len(a) == len(b) and x.scale == y.scale and {len(x.low), len(y.low)} <= {1, parts}
        if not alike or not (x.loop.join(y.loop) if x.loop and y.loop else x.loop is y.loop):
            return (Interval(None, dim.longest),)
        low, high, size = (
            _outer(min, x.low, y.low),
            _outer(max, x.high, y.high),
            max(x.size, y.size),
        )
        if len(a) == 1:
            size = min(dim.longest, size + _margin(x.scale, low, high))
        joined.append(Interval(x.loop, size, x.scale, low, high))
    return tuple(joined)
