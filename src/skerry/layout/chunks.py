"""Layouts that suit a file's chunks, so that each chunk belongs to one worker."""

import itertools
import math
from collections.abc import Sequence
from functools import lru_cache
from typing import Any, Self

import numpy as np

from skerry.layout.dims import Dim
from skerry.layout.layout import Layout

Positions = range | tuple[int, ...]  # of one of a file's dimensions: strictly rising, or a range
Window = tuple[Positions, ...]

_MOST_ASSIGNMENTS = 1024
_NEARLY = 1.2  # a largest shard within this factor of the best is as good


class Uneven(int):
    """The side of chunks that are not all alike, as when files are joined. As a number it is the
    most that one of them takes to decode, which is all that an estimate needs. Where chunks start
    must be asked of this module, and never found by dividing."""

    starts: np.ndarray
    decoded: np.ndarray  # for each chunk, which is more than its length if it has been cut short

    def __new__(cls, longest: int, starts: Any, decoded: Any = None) -> Self:
        side = super().__new__(cls, longest)
        side.starts = np.asarray(starts, np.int64)
        side.decoded = np.broadcast_to(longest if decoded is None else decoded, len(starts))
        return side

    def __reduce__(self) -> Any:
        return Uneven, (int(self), self.starts, self.decoded)

    def __eq__(self, other: object) -> bool:
        alike = type(other) is Uneven and int(self) == int(other)
        return alike and np.array_equal(self.starts, other.starts)  # type: ignore[attr-defined]

    def __ne__(self, other: object) -> bool:
        return not self == other

    __hash__ = int.__hash__


def side_of(bounds: np.ndarray, least: int, decoded: Any = None) -> int:
    """The side, of at least `least`, of chunks with these `edges`."""
    side = max(int(least), int(np.diff(bounds).max()))
    is_even = np.array_equal(bounds[:-1], np.arange(0, bounds[-1], side))
    return side if is_even else Uneven(side, bounds[:-1], decoded)


def number_of(positions: Any, side: int) -> Any:
    """The number of the chunk that holds a position, or each of an array of them."""
    if isinstance(side, Uneven):
        return np.searchsorted(side.starts, positions, "right") - 1
    return positions // side


def composed(outer: Positions, chosen: Positions) -> Positions:
    """`outer[chosen]`: a range wherever it can be."""
    if not len(chosen):
        return range(0)
    if isinstance(chosen, range) and isinstance(outer, range):
        return _run(outer[chosen[0]], outer.step * chosen.step, len(chosen))
    listed = tuple(outer[index] for index in chosen)
    regular = _run(listed[0], listed[1] - listed[0] if len(listed) > 1 else 1, len(listed))
    return regular if listed == tuple(regular) else listed


def within(inner: Positions, outer: Positions) -> Positions | None:
    """The indices into `outer` that give `inner`, if it has them all and they are easily found."""
    if inner == outer:
        return range(len(outer))
    if not isinstance(outer, range) or not inner:
        return None
    regular = isinstance(inner, range)
    if not all(p in outer for p in ((*inner[:2], inner[-1]) if regular else inner)):
        return None
    if isinstance(inner, range):
        return _run(outer.index(inner[0]), inner.step // outer.step, len(inner))
    return tuple(map(outer.index, inner))


def edges(positions: Positions, grain: int) -> np.ndarray:
    """The indices into `positions` at which a new chunk starts, and then its length."""
    count = len(positions)
    if not count:
        return np.zeros(1, np.int64)
    if not isinstance(positions, range):
        inner = np.flatnonzero(np.diff(number_of(np.asarray(positions), grain))) + 1
    elif positions.step < 0:
        return count - edges(positions[::-1], grain)[::-1]
    elif positions.step >= grain:
        inner = np.arange(1, count)
    else:
        first, last = (number_of(positions[k], grain) for k in (0, -1))
        later = np.arange(first + 1, last + 1)
        starts = grain.starts[later] if isinstance(grain, Uneven) else later * grain
        inner = -((positions[0] - starts) // positions.step)
        inner = np.unique(inner) if isinstance(grain, Uneven) else inner  # a step may skip a chunk
    return np.concatenate([[0], inner, [count]])


def _count(positions: Positions, side: int, cuts: Sequence[int] = ()) -> int:
    """The pieces into which `positions` are divided by chunks, and by `cuts` at their indices."""
    if any(0 < cut < len(positions) for cut in cuts):
        return len(np.union1d(edges(positions, side), cuts)) - 1
    if isinstance(positions, range) and positions and positions.step == 1:
        return int(number_of(positions[-1], side) - number_of(positions[0], side)) + 1
    return len(edges(positions, side)) - 1


def chunks_in(window: Window, grain: Sequence[int]) -> int:
    return math.prod(_count(*side) for side in zip(window, grain, strict=True))


def decoded_in(window: Window, grain: Sequence[int], layout: Layout | None = None) -> int:
    """The elements of the chunks that a window touches. Given its `layout`, they are summed over
    all workers, so a chunk counts once for each shard that has any of it."""
    total = layout.ways(layout.replicas) if layout else 1
    for d, (positions, side) in enumerate(zip(window, grain, strict=True)):
        cuts = layout.dims[d].cuts if layout else (0,)
        if isinstance(side, Uneven):
            firsts = np.union1d(edges(positions, side), cuts)[:-1]
            total *= int(side.decoded[number_of(np.asarray(positions)[firsts], side)].sum())
        else:
            total *= side * _count(positions, side, cuts)
    return total


def touched(positions: Positions, grain: int) -> np.ndarray:
    """The numbers of the chunks that hold `positions`, in rising order."""
    firsts = edges(positions, grain)[:-1]
    if isinstance(positions, range):
        return np.sort(number_of(positions.start + firsts * positions.step, grain))
    return number_of(np.asarray(positions, np.int64)[firsts], grain)


@lru_cache(maxsize=64)  # the files of one archive are mostly alike
def aligned(like: Layout, window: Window, grain: tuple[int, ...]) -> Layout:
    """The evenest layout of `window` that cuts no chunk, split as `like` is if that is as good."""
    mesh, bounds = like.mesh, [edges(*side) for side in zip(window, grain, strict=True)]
    splittable = [d for d, starts in enumerate(bounds) if len(starts) > 2]
    if not splittable:
        return Layout.replicated(mesh, like.shape)
    preferred = {axis: d for d, dim in enumerate(like.dims) for axis in dim.axes}
    every = itertools.product(splittable, repeat=len(mesh))
    assignments = [
        tuple(preferred.get(axis, splittable[0]) for axis in range(len(mesh))),
        *((d,) * len(mesh) for d in splittable),
        *itertools.islice(every, _MOST_ASSIGNMENTS),
    ]
    layouts = [_snapped(mesh, splits, bounds) for splits in dict.fromkeys(assignments)]
    best = min(layout.largest for layout in layouts)
    return next(layout for layout in layouts if layout.largest <= _NEARLY * best)


def owned(like: Layout, window: Window, grain: tuple[int, ...]) -> Layout:
    """As `aligned`, but each chunk is on exactly one worker, even if there is only one chunk."""
    layout = aligned(like, window, grain)
    if not layout.replicas:
        return layout
    cuts = (0, *[layout.shape[0]] * math.prod(layout.mesh))
    return layout.with_dim(0, Dim.cut(range(len(layout.mesh)), cuts))


def visits(layout: Layout, window: Window, grain: Sequence[int]) -> float:
    """How many different shards a chunk lies in, on average. Copies of a shard count as one."""
    shards = 1.0
    for dim, positions, size in zip(layout.dims, window, grain, strict=True):
        shards *= max(1, _count(positions, size, dim.cuts)) / max(1, _count(positions, size))
    return shards


def fitting_chunks(layout: Layout, most: int) -> tuple[int, ...]:
    """A chunk shape of up to `most` elements. If it can, it divides every shard of `layout`."""
    dims = layout.dims if layout.plain else layout.rebalanced().dims
    sides = [math.gcd(*dim.cuts[1:-1]) or dim.size for dim in dims]
    if 8 * math.prod(sides) < min(most, layout.largest):
        sides = [dim.longest for dim in dims]
    sides = [max(1, side) for side in sides]
    for d, side in enumerate(sides):
        room = max(1, most // math.prod(sides[d + 1 :]))
        if side > room:
            divisors = (n for n in range(room, room // 4, -1) if side % n == 0)
            sides[d] = next(divisors, room)
    return tuple(sides)


def _run(first: int, step: int, count: int) -> range:
    return range(first, first + step * count, step) if count > 1 else range(first, first + 1)


def _snapped(mesh: tuple[int, ...], splits: Sequence[int], bounds: Sequence[np.ndarray]) -> Layout:
    """Each mesh axis `splits` one dimension evenly, with each cut moved to the nearest bound."""
    dims = []
    for d, starts in enumerate(bounds):
        even = Dim.balanced(int(starts[-1]), (a for a, s in enumerate(splits) if s == d), mesh)
        nearest = np.searchsorted((starts[:-1] + starts[1:]) / 2, even.cuts)
        dims.append(Dim.cut(even.axes, starts[nearest].tolist()))
    return Layout(mesh, dims)
