"""One worker's share of an exchange, derived from the layouts alone."""

import itertools
import math
from bisect import bisect_right
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from numpy.lib.stride_tricks import as_strided

from skerry.layout import Dim, DimMap, Layout
from skerry.layout.folding import folds
from skerry.layout.layout import parts_by_rank
from skerry.layout.overlap import Run, flat_boxes, overlap, within
from skerry.layout.tiles import Box, extent, inside
from skerry.plan.exchange import Source
from skerry.worker.lazy import Lazy, Local


class Window:
    """A strided block of a shard: for each dimension a start, and a step for each of its runs.

    There are three for each peer of an all-to-all, so it keeps nothing that it can work out.
    """

    __slots__ = ("sides",)

    def __init__(self, sides: Sequence[tuple[int, tuple[int, ...], tuple[int, ...]]]) -> None:
        self.sides = tuple(sides)

    @property
    def shape(self) -> tuple[int, ...]:
        return tuple([n for _, _, shape in self.sides for n in shape])

    @property
    def size(self) -> int:
        return math.prod(self.shape)

    @property
    def box(self) -> Box | None:
        """None if a dimension has several runs."""
        box = []
        for start, steps, shape in self.sides:
            if len(shape) != 1:
                return None
            step, stop = steps[0], start + steps[0] * shape[0]
            box.append(slice(start, stop if stop >= 0 else None, None if step == 1 else step))
        return tuple(box)

    def shifted(self, offset: Sequence[int]) -> "Window":
        return Window([(a + k, steps, shape) for (a, steps, shape), k in zip(self.sides, offset)])

    def within(self, d: int, low: int, high: int) -> tuple["Window", slice]:
        """Its part in a slab of the shard, as a window of that slab, and which rows those are."""
        start, (step,), (n,) = self.sides[d]
        rows = within(range(start, start + step * n, step), low, high)
        side = start + step * rows.start - low, (step,), (len(rows),)
        part = Window([*self.sides[:d], side, *self.sides[d + 1 :]])
        return part, slice(rows.start, rows.start + len(rows))

    def part(self, box: Box) -> "Window":
        """What a box of it shows, if it has no gaps. The box may leave out the last sides."""
        sides = list(self.sides)
        for d, side in enumerate(box):
            start, (step,), (n,) = sides[d]
            shown = range(start, start + step * n, step)[side]
            sides[d] = shown.start, (step,), (len(shown),)
        return Window(sides)

    def of(self, shard: Local) -> np.ndarray:
        if isinstance(shard, Lazy):  # then the window has no gaps
            sides = [(start, step, n) for start, (step,), (n,) in self.sides]
            lows = [(min(start, start + step * (n - 1)), n) for start, step, n in sides]
            box = shard.read(tuple(slice(low, low + n) for low, n in lows))
            return np.flip(box, tuple(d for d, (_, step, _) in enumerate(sides) if step < 0))
        if (whole := self.box) is not None:
            return inside(shard, whole)
        corner = shard[tuple(slice(start, None) for start, _, _ in self.sides)]
        units = zip(self.sides, shard.strides, strict=True)
        return as_strided(
            corner, self.shape, [s * unit for (_, steps, _), unit in units for s in steps]
        )


class Outgoing(NamedTuple):
    operand: int
    window: Window
    peers: list[int]


class Incoming(NamedTuple):
    operand: int
    peer: int
    source: Window  # in the peer's shard
    target: Window
    term: int  # of a partial that is folded on arrival. The others go into term 0


def outgoing(sources: Sequence[Source], target: Layout, rank: int) -> list[Outgoing]:
    """Each distinct piece once, in the order in which each of its receivers expects it."""
    pieces = []
    for operand, source in enumerate(sources):
        runs = [
            _runs_from(old, source.layout.part(d, rank), new, mapping)
            for d, (old, new, mapping) in enumerate(
                zip(source.layout.dims, target.dims, source.maps)
            )
        ]
        allowed = _tied(source, target, rank) & _takes_part(source, target)
        allowed[rank] = False
        receivers: dict[tuple[int, ...], list[int]] = {}
        for peer, parts in _matches(target, runs, allowed):
            receivers.setdefault(parts, []).append(peer)
        for parts, peers in receivers.items():
            for piece in itertools.product(
                *(by_part[p] for by_part, p in zip(runs, parts, strict=True))
            ):
                pieces.append(Outgoing(operand, _source_window(piece), peers))
    # Starting just after oneself keeps everyone from sending to rank 0 first. The sort is stable.
    ranks = math.prod(target.mesh)
    return sorted(pieces, key=lambda piece: (piece.operand, (piece.peers[0] - rank) % ranks))


@lru_cache(maxsize=256)
def incoming(sources: tuple[Source, ...], target: Layout, rank: int) -> list[Incoming]:
    """In order of rank."""
    pieces = []
    for operand, source in enumerate(sources):
        if not _takes_part(source, target)[rank]:
            continue
        runs = [
            _runs_into(old, new, target.part(d, rank), mapping)
            for d, (old, new, mapping) in enumerate(
                zip(source.layout.dims, target.dims, source.maps)
            )
        ]
        terms = parts_by_rank(target.mesh, source.folded(target))
        for peer, parts in _matches(source.layout, runs, _tied(source, target, rank)):
            for piece in itertools.product(
                *(by_part[p] for by_part, p in zip(runs, parts, strict=True))
            ):
                into = Window([(run.target_start, run.target_steps, run.shape) for run in piece])
                pieces.append(
                    Incoming(operand, peer, _source_window(piece), into, int(terms[peer]))
                )
    return pieces


def forget() -> None:
    for cached in (incoming, _runs_from, _runs_into):
        cached.cache_clear()


def foldings(pieces: Sequence[Incoming], ways: Sequence[int]) -> list[tuple[int, int]]:
    """Which of `pieces` is folded into which, in order. Every term has the same list of pieces."""
    by_term: dict[int, list[int]] = {term: [] for term in range(math.prod(ways))}
    for index, piece in enumerate(pieces):
        by_term[piece.term].append(index)
    return [pair for a, b in folds(ways) for pair in zip(by_term[a], by_term[b], strict=True)]


@lru_cache(maxsize=4096)
def chunk(shape: tuple[int, ...], index: int, count: int) -> list[Box]:
    """The boxes that make up one of `count` near-equal stretches of a piece, in C order."""
    if count == 1 or not shape:
        return [()] if index == 0 else []
    depth = next((d for d in range(1, len(shape)) if math.prod(shape[:d]) >= 4 * count), len(shape))
    rows = math.prod(shape[:depth])
    strides = [math.prod(shape[d + 1 : depth]) for d in range(depth)]
    boxes = flat_boxes(rows * index // count, rows * (index + 1) // count, strides)
    return [tuple(itertools.starmap(slice, box)) for box in boxes]


def corner(shape: tuple[int, ...], pair: tuple[int, ...], index: int, count: int) -> list[Box]:
    """The boxes of one of `count` near-equal, nested L shapes in a `pair` of a piece's dimensions.
    The piece that is its transpose has the transposed L."""

    def end(d: int, k: int) -> int:
        return math.isqrt(shape[d] ** 2 * k // count)

    down, across = (slice(end(d, index), end(d, index + 1)) for d in pair)
    arms = (down, slice(0, across.stop)), (slice(0, down.start), across)
    sides = (dict(zip(pair, arm, strict=True)) for arm in arms if all(extent(arm)))
    return [tuple(x.get(d, slice(0, n)) for d, n in enumerate(shape)) for x in sides]


def _source_window(piece: Sequence[Run]) -> Window:
    return Window([(run.source_start, run.source_steps, run.shape) for run in piece])


def _tied(source: Source, target: Layout, rank: int) -> np.ndarray:
    groups = parts_by_rank(target.mesh, source.tied(target))
    return np.asarray(groups == groups[rank])


def _takes_part(source: Source, target: Layout) -> np.ndarray:
    return np.asarray(parts_by_rank(target.mesh, source.embedded(target)) == 0)


def _matches(
    layout: Layout, runs: list[dict[int, list[Run]]], allowed: np.ndarray
) -> Iterator[tuple[int, tuple[int, ...]]]:
    """The allowed ranks whose part of every dimension has runs, and those parts."""
    tables = [parts_by_rank(layout.mesh, dim.axes) for dim in layout.dims]
    for dim, table, by_part in zip(layout.dims, tables, runs, strict=True):
        if len(by_part) < dim.parts:
            wanted = np.zeros(dim.parts, bool)
            wanted[list(by_part)] = True
            allowed = allowed & wanted[table]
    for peer in np.flatnonzero(allowed).tolist():
        yield peer, tuple([int(table[peer]) for table in tables])


def _nonempty(parts: range, runs: Callable[[int], list[Run]]) -> dict[int, list[Run]]:
    return {part: shared for part in parts if (shared := runs(part))}


@lru_cache(maxsize=4096)
def _runs_from(old: Dim, part: int, new: Dim, mapping: DimMap | None) -> dict[int, list[Run]]:
    parts = _in_reach(old, part, new, mapping.segments if mapping else None)
    return _nonempty(parts, lambda j: overlap(old, part, new, j, mapping))


@lru_cache(maxsize=4096)
def _runs_into(old: Dim, new: Dim, part: int, mapping: DimMap | None) -> dict[int, list[Run]]:
    parts = _in_reach(new, part, old, (x[::-1] for x in mapping.segments) if mapping else None)
    return _nonempty(parts, lambda i: overlap(old, i, new, part, mapping))


def _in_reach(
    own: Dim, part: int, other: Dim, segments: Iterable[tuple[range, ...]] | None
) -> range:
    """The parts of `other` that a part may meet, given segments that lead there."""
    if not (own.plain and other.plain):
        return range(other.parts if own.lengths[part] else 0)
    ends: list[int] = []
    for ours, theirs in [(range(own.size),) * 2] if segments is None else segments:
        if met := within(ours, *own.cuts[part : part + 2]):
            ends += theirs[met[0]], theirs[met[-1]]
    if not ends:
        return range(0)
    return range(bisect_right(other.cuts, min(ends)) - 1, bisect_right(other.cuts, max(ends)))
