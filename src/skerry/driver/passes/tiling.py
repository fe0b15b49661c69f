"""How a stage should be cut into tiles, and what it would then cost.

Each dimension of each sink starts with a loop of its own. What a tile needs is followed back
through the members, and loops that meet on a value become one. It is an estimate, for the largest
shard: the workers find the exact boxes, so a poor one costs time and never an answer.
"""

import itertools
import math
from collections.abc import Collection, Sequence
from enum import IntEnum
from functools import lru_cache
from typing import NamedTuple

from skerry.driver.passes.terms import NARROW, Kind, Term, is_relabelling, is_reshape
from skerry.layout import Dim, DimMap
from skerry.layout.overlap import overlap
from skerry.plan.kernel import Pointwise, Strided
from skerry.plan.policy import Policy
from skerry.plan.stages import Patches
from skerry.plan.steps import Compute
from skerry.plan.views import Reshape
from skerry.units import KiB

# Costs are in bytes of traffic to main memory, or in as much other work as takes the same time.
_STEP, _COSTLY_STEP, _FILE = 0.25, 8.0, 64.0  # for each element
_KERNEL_CALL, _LOOP_CALL = 32 * KiB, 4 * KiB  # for each tile
_CARRY = 1.5  # for each byte of a reduction's result that is carried from one tile to the next

_ROWS = 32  # a tile is at most this many runs of memory, so that each is long
_LARGEST = 8  # unless that would make it more than this many times the usual size
_ROOMY = 8  # tiles up to this many times the usual size are better than computing margins twice
_ROOMIEST = 32  # and up to this many, they can be written over an operand
_MOST_BUFFERS = 8  # that are thought to be in use at once


class Use(IntEnum):
    """What cutting a loop would cost. The cheapest are cut first."""

    FREE = 0
    CARRIED = 1  # a reduction goes on from tile to tile
    MARGINS = 2  # neighbouring tiles compute some of the same elements
    NEVER = 3  # some member would be computed whole for every tile


class Loop:
    def __init__(self, sink: Term, length: int, use: Use) -> None:
        self.sinks, self.length, self.use = {sink}, length, use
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
            a.use, b._joined = max(a.use, b.use), a
        return self.root is other.root


class Reach(NamedTuple):
    """A tile from a to b needs from `a * scale + low` to `b * scale + high`, on each part."""

    loop: Loop | None
    size: int  # how much that is if the loop is not cut
    scale: float = 1
    low: tuple[float, ...] = (0,)
    high: tuple[float, ...] = (0,)

    @property
    def margin(self) -> int:
        if self.low is self.high and self.scale >= 1:
            return 0
        return int(max(0, *map(float.__sub__, map(float, self.high), map(float, self.low)))) + (
            abs(self.scale) < 1
        )

    @property
    def extent(self) -> int:
        loop = self.loop and self.loop.root
        if loop is None or loop.extent == loop.length:
            return self.size
        return min(self.size, math.ceil(loop.extent * abs(self.scale)) + self.margin)


Side = tuple[Reach, ...]  # one dimension: several, if it is a reshape of several
Need = tuple[Side, ...]


class Tiling(NamedTuple):
    extents: tuple[int, ...]
    loops: dict[Term, tuple[int | None, ...]]  # of each sink
    cost: float
    scratch: int
    is_free: bool  # any other extents would do
    in_order: bool  # it reads each file in order
    over: dict[Term, list[Term]]  # for each sink, the inputs that it could be written over


def choose(
    members: Sequence[Term],
    sinks: Sequence[Term],
    stored: Collection[Term],
    policy: Policy,
    roomy: bool = False,
) -> Tiling:
    inside = set(members)
    own, needs = _follow_back(members, sinks, inside)
    # Most members of a large stage need the same, so they are weighed together.
    work: dict[Need, float] = {}
    for term in members:
        if term.kind is Kind.KERNEL or term in own or _is_gathered(term, inside):
            step = term.step
            weight = _FILE if step.is_file else _COSTLY_STEP if step.costly else _STEP
            need, reach = needs[term], term.access.reach if term.access else ()
            need = tuple(map(_extended, need, reach)) if reach else need  # it works on its margins
            work[need] = work.get(need, 0) + weight
    shapes = sorted(work, key=_elements, reverse=True)
    loops = _loops(shapes)
    flows = {term: needs[term] for term in members if term.step.flows and needs[term]}
    _classify(loops, shapes, [needs[x] for x in members if x.step.may_raise and x.access])
    is_free = all(loop.use is Use.FREE for loop in loops)
    slabs = [loop.root for x, need in flows.items() if (loop := need[x.step.flow][0].loop)]
    _cut(loops, shapes, slabs, policy.tile, _ROOMIEST if roomy else _ROOMY)

    cut = [loop for loop in loops if is_free or loop.extent < loop.length]
    cut.sort(key=lambda loop: (loop not in slabs, loop.use is Use.CARRIED and not flows))
    numbers = {loop: k for k, loop in enumerate(cut)}
    tiles = math.prod(loop.count for loop in cut)
    size = max(map(_elements, shapes))
    by_sink = {
        sink: tuple(numbers.get(side[0].loop.root) if side[0].loop else None for side in own[sink])
        for sink in sinks
    }

    inputs = [term for term in needs if term not in inside]
    cost = float(sum(term.nbytes for term in stored))
    cost += sum(
        math.prod(r.size for s in needs[x] for r in s) * x.spec.dtype.itemsize for x in inputs
    )
    cost += sum(weight * _elements(need) * tiles for need, weight in work.items())
    buffers = sorted(
        (
            _elements(needs[x][: len(x.spec.shape)]) * x.spec.dtype.itemsize
            for x in members
            if _is_buffered(x, inside, stored)
        ),
        reverse=True,
    )
    kernels = sum(term.kind is Kind.KERNEL and not _is_compiled(term) for term in members)
    cost += tiles * (kernels * _KERNEL_CALL + (1 + len(buffers)) * _LOOP_CALL)
    # Beyond the cache, a buffer is written to memory and read back.
    cost += tiles * sum(buffers) * min(2, max(0, size / policy.tile - 2) / 3)
    scratch = sum(buffers[:_MOST_BUFFERS]) + sum(term.step.scratch for term in members)
    scratch += sum(itertools.starmap(_chunks_held, flows.items()))
    for sink in sinks:
        ndim, ks = len(sink.spec.shape), by_sink[sink]
        if carried := [k for k in ks[ndim:] if k is not None]:
            part = _elements(own[sink][:ndim]) * sink.spec.dtype.itemsize
            cost += _CARRY * part * tiles
            is_spread = any(k is not None and k > min(carried) for k in ks[:ndim])
            scratch += (sink.nbytes if is_spread else part) * cut[min(carried)].count.bit_length()

    in_order = tiles == 1 or all(_reads_in_order(*own, cut) for own in flows.items())
    over = {
        sink: [x for x in inputs if _lines_up(x, needs[x], sink, own[sink])]
        for sink in (stored if size <= _ROOMIEST * policy.tile else ())
    }
    extents = tuple(loop.extent for loop in cut)
    return Tiling(extents, by_sink, cost, scratch, is_free and not flows, in_order, over)


def _follow_back(
    members: Sequence[Term], sinks: Sequence[Term], inside: set[Term]
) -> tuple[dict[Term, Need], dict[Term, Need]]:
    """What each sink has to itself, and what is needed of every term. Both end with the dimensions
    that the term reduces."""
    own: dict[Term, Need] = {}
    needs: dict[Term, Need] = {}
    for term in reversed(members):
        lengths, found = _lengths(term), term.access
        reduced = [_lengths(term.operands[0])[d] for d in found.reduced] if found else []
        rest: Need = tuple((Reach(None, n),) for n in reduced)
        if term in sinks:
            mine = tuple(
                (
                    Reach(
                        None if n < 2 or (found and d in found.whole) else Loop(term, n, Use.FREE),
                        n,
                    ),
                )
                for d, n in enumerate(lengths)
            )
            if term not in needs:  # otherwise its readers need it finished
                rest = tuple(
                    (Reach(Loop(term, n, Use.CARRIED) if n > 1 else None, n),) for n in reduced
                )
            own[term] = mine + rest
            needs[term] = _joined(needs.get(term, mine), mine, lengths)
        need = needs[term]
        if found and found.whole:
            need = tuple(
                (Reach(None, n),) if d in found.whole else s
                for d, (s, n) in enumerate(zip(need, lengths))
            )
        need = needs[term] = need + rest if rest else need
        for operand, asked in zip(term.data, _asked(term, need), strict=True):
            known = needs.get(operand)
            needs[operand] = asked if known is None else _joined(known, asked, _lengths(operand))
    return own, needs


def _lengths(term: Term) -> list[int]:
    return [dim.longest for dim in term.spec.layout.dims]


def _asked(term: Term, need: Need) -> list[Need]:
    step = term.step
    if found := term.access:
        if found.reach:
            need = tuple(map(_extended, need, found.reach))
        same = tuple(range(len(need)))
        return [
            need
            if dims == same
            else tuple(
                (Reach(None, n),) if d is None else need[d] for d, n in zip(dims, _lengths(x))
            )
            for dims, x in zip(found.operands, term.operands, strict=True)
        ]
    if type(step) is Patches:
        new = term.spec.layout.dims
        asked = [
            tuple(map(_mapped, need, old.dims, new, maps)) for old, maps in step.exchange.sources
        ]
        return asked + [need] * step.exchange.onto
    if type(step) is not Compute:
        return []
    old, shape, lengths = term.operands[0].spec.shape, term.spec.shape, _lengths(term.operands[0])
    sides: list[Side] = [(Reach(None, n),) for n in lengths]
    if isinstance(step.kernel, Strided):
        sources = step.kernel.sources(old, shape)
        for d in {d for d in sources if d is not None}:
            first, *windows = (need[k] for k, source in enumerate(sources) if source == d)
            sides[d] = _extended(first, sum(side[0].size - 1 for side in windows))
        return [tuple(sides)]
    for before, after in Reshape.groups(old, shape):
        reaches, sizes = [r for d in after for r in need[d]], [lengths[d] for d in before]
        if len(before) == 1:
            sides[before[0]] = tuple(reaches)
        elif [r.size for r in reaches if r.size > 1] == [n for n in sizes if n > 1]:
            long = iter(r for r in reaches if r.size > 1)
            for d in before:
                sides[d] = (next(long),) if lengths[d] > 1 else sides[d]
        elif reaches and before:  # a stretch of the first new dimension takes whole rows
            inner = math.prod(r.size for r in reaches[1:])
            scale = reaches[0].scale * inner / max(1, math.prod(sizes[1:]))
            sides[before[0]] = (Reach(reaches[0].loop, sizes[0], scale),)
    return [tuple(sides)]


def _extended(side: Side, extra: int) -> Side:
    (*outer, last) = side
    high = tuple(end + extra for end in last.high)
    return (*outer, last._replace(size=last.size + extra, high=high)) if extra else side


def _mapped(side: Side, old: Dim, new: Dim, mapping: DimMap | None) -> Side:
    if old is new and mapping is None:
        return side
    step, low, high, size = _offsets(old, new, mapping)
    (reach, *more), parts = side, len(low)
    if more or not step or len(reach.low) not in (1, parts):
        return (Reach(None, old.longest),)
    ends = [own * (parts // len(own)) for own in (reach.low, reach.high)][:: 1 if step > 0 else -1]
    low, high = (tuple(a * step + b for a, b in zip(*pair)) for pair in zip(ends, (low, high)))
    found = Reach(reach.loop, 0, reach.scale * step, low, low if low == high else high)
    size = min(size, (reach.size - 1) * abs(step) + 1 + found.margin)
    return (found._replace(size=size),)


@lru_cache(maxsize=4096)
def _offsets(
    old: Dim, new: Dim, mapping: DimMap | None
) -> tuple[int, tuple[float, ...], tuple[float, ...], int]:
    """The step from one element to the next, or 0 if it varies; on each part, the least and the
    greatest offset; and the most that any part spans."""
    if old.axes not in ((), new.axes):
        return 0, (0,), (0,), old.longest
    by_part = [
        overlap(old, part if old.axes else 0, new, part, mapping) for part in range(new.parts)
    ]
    steps = {run.source_steps[0] for runs in by_part for run in runs if run.shape[0] > 1} or {1}
    step, low, high, size = steps.pop(), [], [], 1
    for runs in by_part:
        offsets = [run.source_start - step * run.target_start for run in runs]
        low.append(min(offsets, default=math.inf))
        high.append(max(offsets, default=-math.inf))
        ends = [run.source_start + k * step for run in runs for k in (0, run.shape[0] - 1)]
        size = max(size, max(ends, default=0) - min(ends, default=0) + 1)
    return 0 if steps else step, tuple(low), tuple(high), size


def _joined(a: Need, b: Need, lengths: Sequence[int]) -> Need:
    return a if a is b else tuple(map(_joined_side, a, b, lengths))


def _joined_side(a: Side, b: Side, length: int) -> Side:
    if a is b or a == b:
        return a
    found = []
    for x, y in zip(a, b):
        parts = max(len(x.low), len(y.low))
        alike = len(a) == len(b) and x.scale == y.scale and {len(x.low), len(y.low)} <= {1, parts}
        if not alike or not (x.loop.join(y.loop) if x.loop and y.loop else x.loop is y.loop):
            return (Reach(None, length),)
        if (x.low, x.high) != (y.low, y.high):
            low = tuple(map(min, *(z.low * (parts // len(z.low)) for z in (x, y))))
            high = tuple(map(max, *(z.high * (parts // len(z.high)) for z in (x, y))))
            x = x._replace(low=low, high=high)
        size = max(x.size, y.size)
        found.append(x._replace(size=min(length, size + x.margin) if len(a) == 1 else size))
    return tuple(found)


def _elements(need: Need) -> int:
    total = 1
    for side in need:
        length = 1
        for reach in side:  # within a side that is longer than 1, the rest are whole
            length *= reach.extent if length == 1 else reach.size
        total *= length
    return total


def _loops(shapes: Sequence[Need]) -> list[Loop]:
    """Outermost first, as the largest member has them."""
    found = (r.loop.root for need in shapes for side in need for r in side if r.loop)
    return list(dict.fromkeys(found))


def _classify(loops: list[Loop], shapes: Sequence[Need], exact: Sequence[Need]) -> None:
    for need in shapes:
        present = {r.loop.root: r for side in need for r in side if r.loop}
        for loop in loops:
            if loop not in present or (present[loop].margin and need in exact):
                loop.use = Use.NEVER
            elif margin := present[loop].margin:
                loop.use, loop.margin = max(loop.use, Use.MARGINS), max(loop.margin, margin)


def _cut(
    loops: list[Loop], shapes: Sequence[Need], slabs: list[Loop], tile: int, roomy: int
) -> None:
    for loop in sorted(loops, key=lambda loop: (loop not in slabs, loop.use)):
        sizes = list(map(_elements, shapes))
        size, need = max(sizes), shapes[sizes.index(max(sizes))]
        has_margins = loop.use is Use.MARGINS
        if loop.use is Use.NEVER or 2 * size <= (2 * roomy if has_margins else 3) * tile:
            continue
        reaches = [r for side in need for r in side]
        place = next(k for k, r in enumerate(reaches) if r.loop and r.loop.root is loop)
        run = abs(reaches[place].scale) * math.prod(r.extent for r in reaches[place + 1 :])
        usual = loop.length * tile / size
        extent = max(usual * (1 + has_margins), min(tile / _ROWS / run, _LARGEST * usual), 1)
        extent = max(extent, _ROOMY * loop.margin)
        if loop.use is Use.CARRIED:  # which makes each tile one branch of a sum's tree
            loop.extent = min(loop.length, 2 ** round(math.log2(extent)))
        else:
            loop.extent = -(-loop.length // max(1, round(loop.length / extent)))


def _reads_in_order(file: Term, need: Need, cut: list[Loop]) -> bool:
    """Whether the outermost loop goes forward through a file, or so little is needed of it that
    all can be held."""
    first, moving = need[file.step.flow][0], [loop for loop in cut if loop.count > 1]
    if first.extent == first.size:
        return (
            first.size == 1 or NARROW * math.prod(r.size for s in need for r in s) <= file.elements
        )
    return bool(first.loop and first.loop.root is moving[0] and first.scale > 0)


def _chunks_held(file: Term, need: Need) -> int:
    """The bytes of the chunks that one turn of the outermost loop touches."""
    total = file.spec.dtype.itemsize
    for d, (side, grain, length) in enumerate(zip(need, file.step.grain, _lengths(file))):
        first, *rest = side
        size = (first.extent if d == file.step.flow else first.size) * math.prod(
            r.size for r in rest
        )
        total *= min(length, (1 + -(-(size - 1) // grain)) * grain)
    return total


def _is_compiled(term: Term) -> bool:
    step = term.step
    return type(step) is Compute and isinstance(step.kernel, Pointwise) and bool(step.kernel.typed)


def _is_gathered(view: Term, inside: set[Term]) -> bool:
    """Whether a view is copied for a reader that needs it as one block. Compiled loops do not."""
    if view.kind is not Kind.VIEW:
        return False
    return any(
        view.patches > 1 and not _is_compiled(x)
        if x.kind is Kind.KERNEL
        else is_reshape(x.step) and not is_relabelling(x) and not is_reshape(view.step)
        for x in view.readers
        if x in inside
    )


def _is_buffered(term: Term, inside: set[Term], stored: Collection[Term]) -> bool:
    if term.kind is not Kind.KERNEL or term in stored:
        return _is_gathered(term, inside)
    return not all(map(_is_compiled, (term, *(x for x in term.readers if x in inside))))


def _lines_up(given: Term, need: Need, sink: Term, own: Need) -> bool:
    """Whether each tile reads only the part of `given` that it writes of `sink`."""
    if given.spec.layout is not sink.spec.layout or given.nbytes != sink.nbytes:
        return False
    for (read, *more), (written,) in zip(need, own):
        loop = written.loop and written.loop.root
        if loop and loop.extent < loop.length:
            moves = any(0 < abs(end) < math.inf for end in (*read.low, *read.high))
            if more or moves or read.scale != 1 or not read.loop or read.loop.root is not loop:
                return False
    return len(own) == len(need)
