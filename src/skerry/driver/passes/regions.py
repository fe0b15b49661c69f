"""Computing a value at other indices than its own: fewer for a selection, or more for a deep halo.

A *region* gives each part of each dimension some indices. The elements there make an ordinary
array, in which those of each part lie end to end. So the workers and the later passes know nothing
of this, and every element is computed and combined as it was before.
"""

import dataclasses
import itertools
import math
from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator, Sequence
from functools import lru_cache

from skerry.layout import Dim, DimMap, Layout, Spec
from skerry.layout.overlap import within
from skerry.plan.exchange import Exchange, Source
from skerry.plan.maps import Along, IndexingMap, Moved, Regrouped
from skerry.plan.steps import Step

Intervals = tuple[tuple[int, int], ...]
IndexSet = tuple[Intervals, ...] | None  # for each part; None is the part's own indices
Region = tuple[IndexSet, ...]

_MOST_INTERVALS = 8  # in one part. With more, the gaps between them are computed too


def own_region(spec: Spec) -> Region:
    return (None,) * len(spec.shape)


def resized(spec: Spec, region: Region) -> Spec:
    """The array that holds a region of another."""
    return Spec(_layout(spec.layout, region), spec.dtype) if any(region) else spec


class Narrowing:
    """The arithmetic of index sets, if every element is to stay on the worker that has it."""

    # Whether a part's intervals may be out of order. Only an exchange is told where they lie.
    wraps = False

    def union(self, spec: Spec, a: Region, b: Region) -> Region:
        if a == b:
            return a
        return tuple(_union(*sides, self.wraps) for sides in zip(spec.layout.dims, a, b))

    def whole(self, old: Dim) -> IndexSet:
        return None

    def summed(self, sides: list[IndexSet], extra: int, new: list[Dim], old: Dim) -> IndexSet:
        if not sides[0]:
            return None
        extra += sum(dim.size - 1 for dim in new[1:])
        shifts = (a - b for a, b in zip(old.cuts, new[0].cuts))
        return tuple(
            tuple((a + shift, b + shift + extra) for a, b in part)
            for part, shift in zip(sides[0], shifts)
        )

    def moved(self, side: IndexSet, mapping: DimMap | None, new: Dim, old: Dim) -> IndexSet:
        return _with_owners(side, mapping, new, old) if old.plain and new.plain else None

    def regrouped(self, sides: list[IndexSet], new: list[Dim], old: list[Dim]) -> list[IndexSet]:
        after, before = _row(new), _row(old)
        outer = sides[0] and tuple(
            tuple((a * after // before, b * after // before) for a, b in part) for part in sides[0]
        )
        return [outer, *[None] * (len(old) - 1)]


class Widening(Narrowing):
    """The same, if each worker is to compute for itself all that it needs."""

    wraps = True

    def moved(self, side: IndexSet, mapping: DimMap | None, new: Dim, old: Dim) -> IndexSet:
        return _with_readers(side, mapping, new, old) if old.axes else None


def computable(indexing: IndexingMap, region: Region) -> Region:
    """The least region around `region` that a step with this map can be narrowed to."""
    dims = indexing.domain
    sides = [None if d in indexing.whole or not dims[d].plain else x for d, x in enumerate(region)]
    if indexing.grid:
        sides = list(map(_in_whole_cells, sides, dims, indexing.grid))
    if indexing.segments:
        sides[indexing.segments.dim] = _hull(region[indexing.segments.dim])
    for operand in indexing.operands:
        for old, relation in zip(*operand):
            if not relation.dims or relation.dims[0] >= len(sides):
                continue
            first, *inner = relation.dims
            for d in inner:
                sides[d] = None
            if type(relation) is Regrouped:
                group = [operand.dims[d] for d in relation.before]
                sides[first] = _in_whole_rows(sides[first], [dims[d] for d in relation.dims], group)
            elif type(relation) is Along and (inner or relation.extra):
                sides[first] = _hull(sides[first]) if old.plain else None
            elif not (old.plain and (type(relation) is Moved or old is dims[first])):
                sides[first] = None
    return tuple(sides)


def with_terms(indexing: IndexingMap, region: Region) -> Region:
    """A region of a step's result, and then the terms that it takes of each reduced dimension."""
    if not indexing.segments or not (side := region[indexing.segments.dim]):
        return *region, *[None] * indexing.reduced
    starts = indexing.segments.starts
    terms = ([(starts[a], starts[b]) for a, b in part if starts[a] < starts[b]] for part in side)
    return *region, _normal(indexing.domain[-1], terms)


@lru_cache(maxsize=4096)
def restricted(
    step: Step, region: Region, operands: tuple[tuple[Spec, Region], ...]
) -> Step | None:
    """A step over a region, given just the regions of its operands that its map asks for."""
    return step.resized(resized(step.results[0], region), [resized(*x) for x in operands])


@lru_cache(maxsize=4096)
def restricted_exchange(
    step: Exchange, region: Region, held: tuple[Region | None, ...], is_local: bool
) -> Exchange:
    """`held` has the region that there is of each source, or None to leave that source out. If
    `is_local`, each worker has all that it needs, and takes nothing from any other."""
    new = step.results[0].layout.dims
    sources = tuple(
        Source(
            _layout(layout, own),
            tuple(map(_remapped, layout.dims, own, maps, new, region, [is_local] * len(new))),
        )
        for (layout, maps), own in zip(step.sources, held, strict=True)
        if own is not None
    )
    results, in_place = (resized(step.results[0], region),), step.in_place or is_local
    exchange = dataclasses.replace(step, sources=sources, results=results, in_place=in_place)
    assert not (is_local and exchange.moved)
    return exchange


@lru_cache(maxsize=4096)
def between(spec: Spec, held: Region, wanted: Region, floor: int, is_local: bool) -> Exchange:
    """From one region of an array to another."""
    identity = Exchange((Source.all_of(spec.layout),), (spec,), floor, in_place=True)
    return restricted_exchange(identity, wanted, (held,), is_local)


def _intervals(dim: Dim, side: IndexSet) -> tuple[Intervals, ...]:
    return side or tuple(((a, b),) if a < b else () for a, b in itertools.pairwise(dim.cuts))


def _normal(dim: Dim, parts: Iterable[Iterable[tuple[int, int]]], wraps: bool = False) -> IndexSet:
    side = tuple(_merged(part, dim, wraps) for part in parts)
    return None if side == _intervals(dim, None) else side


def _merged(intervals: Iterable[tuple[int, int]], dim: Dim, wraps: bool) -> Intervals:
    merged: list[tuple[int, int]] = []
    for start, stop in sorted(intervals):
        if merged and start <= merged[-1][1]:
            merged[-1] = merged[-1][0], max(stop, merged[-1][1])
        else:
            merged.append((start, stop))
    if len(merged) > _MOST_INTERVALS:
        return ((merged[0][0], merged[-1][1]),)
    # Where a roll wraps, the two ends are put side by side, so that a shift stays a shift.
    are_ends = len(merged) == 2 and (merged[0][0], merged[1][1]) == (0, dim.size)
    return tuple(merged[::-1] if wraps and are_ends and dim.parts > 1 else merged)


@lru_cache(maxsize=4096)
def _union(dim: Dim, a: IndexSet, b: IndexSet, wraps: bool) -> IndexSet:
    if a == b:
        return a
    return _normal(dim, (x + y for x, y in zip(_intervals(dim, a), _intervals(dim, b))), wraps)


def _hull(side: IndexSet) -> IndexSet:
    return side and tuple(((min(part)[0], max(part)[1]),) if part else () for part in side)


def _row(dims: Sequence[Dim]) -> int:
    return math.prod(dim.size for dim in dims[1:])


def _in_whole_cells(side: IndexSet, dim: Dim, cell: int) -> IndexSet:
    """Rounded outwards. The cells of each part begin at its start."""
    if not side or cell == 1:
        return side
    parts = (
        [(a - (a - start) % cell, min(stop, b + (start - b) % cell)) for a, b in part]
        for part, (start, stop) in zip(side, itertools.pairwise(dim.cuts), strict=True)
    )
    return _normal(dim, parts)


def _in_whole_rows(side: IndexSet, new: list[Dim], old: list[Dim]) -> IndexSet:
    """A reshape can be narrowed along the outermost of its dimensions, if only those are split."""
    if not side or not old[0].plain or any(dim.axes for dim in (*new[1:], *old[1:])):
        return None
    after, before = _row(new), _row(old)
    is_cut_alike = [cut * after for cut in new[0].cuts] == [cut * before for cut in old[0].cuts]
    if not is_cut_alike or new[0].axes != old[0].axes:
        return None
    unit = math.lcm(after, before) // after
    rounded = ([(a - a % unit, b + -b % unit) for a, b in part] for part in _hull(side) or ())
    return _normal(new[0], rounded)


def _runs(new: Dim, mapping: DimMap | None, side: IndexSet) -> Iterator[tuple[int, range, range]]:
    """Each part, a run of the source that it shows, and that run's place in the resized array."""
    mapping, at = mapping or DimMap([(range(new.size), range(new.size))]), 0
    for part, intervals in enumerate(_intervals(new, side)):
        for start, stop in intervals:
            for source, target in mapping.near((0, 2**62), (start, stop)):
                if inside := within(target, start, stop):
                    cut = slice(inside.start, inside.stop)
                    yield part, source[cut], _shifted(target[cut], at - start)
            at += stop - start


def _shifted(run: range, by: int) -> range:
    return range(run.start + by, run.stop + by, run.step)


def _ends(run: range) -> tuple[int, int]:
    return min(run[0], run[-1]), max(run[0], run[-1]) + 1


@lru_cache(maxsize=4096)
def _with_owners(side: IndexSet, mapping: DimMap | None, new: Dim, old: Dim) -> IndexSet:
    if side is None and mapping is None:
        return None
    parts: list[list[tuple[int, int]]] = [[] for _ in range(old.parts)]
    for _, run, _ in _runs(new, mapping, side):
        low, high = _ends(run)
        for part in range(bisect_right(old.cuts, low) - 1, bisect_left(old.cuts, high)):
            if inside := within(run, *old.cuts[part : part + 2]):
                parts[part].append(_ends(run[inside.start : inside.stop]))
    return _normal(old, parts)


@lru_cache(maxsize=4096)
def _with_readers(side: IndexSet, mapping: DimMap | None, new: Dim, old: Dim) -> IndexSet:
    parts: list[list[tuple[int, int]]] = [[] for _ in range(old.parts)]
    for part, run, _ in _runs(new, mapping, side):
        parts[part].append(_ends(run))
    return _normal(old, parts, wraps=True)


@lru_cache(maxsize=4096)
def _layout(layout: Layout, region: Region) -> Layout:
    def dim_of(dim: Dim, side: IndexSet) -> Dim:
        lengths = (sum(b - a for a, b in part) for part in side or ())
        return Dim.cut(dim.axes, itertools.accumulate(lengths, initial=0)) if side else dim

    return layout.with_dims(map(dim_of, layout.dims, region))


@lru_cache(maxsize=4096)
def _remapped(
    old: Dim, held: IndexSet, mapping: DimMap | None, new: Dim, side: IndexSet, is_local: bool
) -> DimMap | None:
    """The same mapping, between the resized forms of two dimensions."""
    if held == side and (held is None or (mapping is None and old is new)):
        return mapping
    places, at = [], 0  # for each part, its intervals and how far each has been shifted
    for intervals in _intervals(old, held):
        places.append([(a, b, (at := at + b - a) - b) for a, b in intervals])
    segments, count = [], 0
    for part, run, place in _runs(new, mapping, side):
        low, high = _ends(run)
        owners = places[bisect_right(old.cuts, low) - 1 : bisect_left(old.cuts, high)]
        for a, b, shift in places[part] if is_local and old.axes else itertools.chain(*owners):
            if inside := within(run, a, b):
                cut = slice(inside.start, inside.stop)
                segments.append((_shifted(run[cut], shift), place[cut]))
        count += len(run)
    assert sum(len(run) for run, _ in segments) == count, "a region lacks what is needed of it"
    return DimMap(_joined(sorted(segments, key=lambda segment: segment[1].start)))


def _joined(segments: list[tuple[range, range]]) -> list[tuple[range, range]]:
    joined: list[tuple[range, range]] = []
    for source, target in segments:
        before, last = joined[-1] if joined else (source, target)
        runs = before, last, source, target
        is_next = (before[-1] + 1, last[-1] + 1) == (source[0], target[0])
        if is_next and all(run.step == 1 for run in runs):
            joined[-1] = range(before.start, source.stop), range(last.start, target.stop)
        else:
            joined.append((source, target))
    return joined
