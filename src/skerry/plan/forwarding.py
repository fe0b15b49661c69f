"""Sending a small exchange along one axis of a grid at a time, so that each rank has few links.

All that one rank has for another is a *parcel*. Each hop takes every parcel to its receiver's
coordinate on one axis, and those that go the same way travel as one message. The grid is the mesh,
with any long axis cut into shorter ones.

No sizes are sent. A parcel's is the product of one entry from a table for each dimension, so the
driver can add up all pairs of ranks by contracting the tables, without visiting the pairs.
"""

import itertools
import math
from collections.abc import Collection, Iterable, Sequence
from operator import itemgetter
from typing import Any, NamedTuple

import numpy as np

from skerry.layout import Dim, DimMap, Layout
from skerry.layout.layout import parts_by_rank
from skerry.layout.overlap import overlap, tally
from skerry.plan.exchange import Exchange, Source

_MOST_ENTRIES, _MOST_VISITED = 64, 8  # in a table, for each rank; and if each must be visited
_LARGEST_INTERMEDIATE = 2**22  # elements, in a contraction


class Table(NamedTuple):
    """How many indices each part of the source has for each part of the result."""

    senders: tuple[int, ...]  # the mesh axes that number its rows
    receivers: tuple[int, ...]
    counts: np.ndarray


class Forwarding:
    def __init__(self, exchange: Exchange, longest: int, few: int = 0) -> None:
        """It has no hops if no rank has more than `few` peers."""
        ((target, dtype),) = exchange.results
        self._mesh = target.mesh
        cut = [(a, side) for a, n in enumerate(self._mesh) for side in sides_of(n, longest)]
        self._owners, self.grid = [axis for axis, _ in cut], tuple(side for _, side in cut)
        self._tables = [_tables(source, target) for source in exchange.sources]

        every = range(len(self.grid))
        fan_out, fan_in = (int(self._held(x, np.sign).max()) for x in ((), every))
        self.most_peers = max(fan_out, fan_in) - 1  # but for a rank that keeps nothing
        self.hops: list[int] = []
        if 0 < self.most_peers <= few:
            return
        total = int(self._held(()).sum())
        crossing = {k: total - int(self._held((), level=k).sum()) for k in every}
        self.moved = sum(crossing.values()) * dtype.itemsize
        # In the first order, a rank that trades with all others uses the reductions' own links.
        hops = sorted((k for k in every if crossing[k]), reverse=fan_in >= fan_out)
        held, self.hops = min(
            ((self._most_held(x), x) for x in (hops, hops[::-1])), key=itemgetter(0)
        )
        self.most_held = held * dtype.itemsize

    def parcels(self, rank: int, crossed: Collection[int]) -> np.ndarray:
        """The sizes of those that a rank holds once they have crossed some axes. On those axes the
        index is the sender's coordinate, and on the others it is the receiver's."""
        own, other = np.unravel_index(rank, self.grid), np.indices(self.grid)
        ends = [(other[k], own[k]) if k in crossed else (own[k], other[k]) for k in range(len(own))]
        sender, receiver = (np.ravel_multi_index(x, self.grid) for x in zip(*ends, strict=True))
        sizes = np.zeros(self.grid, np.int64)
        for tables in self._tables:
            entries = (
                counts[parts_by_rank(self._mesh, a)[sender], parts_by_rank(self._mesh, b)[receiver]]
                for a, b, counts in tables
            )
            sizes += math.prod(x.astype(int) for x in entries)
        return sizes

    def _most_held(self, hops: Sequence[int]) -> int:
        return max(int(self._held(hops[:k]).max()) for k in range(len(hops) + 1))

    def _held(
        self, crossed: Collection[int], weigh: Any = np.asarray, level: int | None = None
    ) -> np.ndarray:
        """The sum of `parcels` for every rank, or of only those that do not cross axis `level`."""
        n, total = len(self.grid), np.zeros(self.grid, np.int64)
        common: list[Any] = []
        for k, side in enumerate(self.grid):
            common += (
                np.eye(side, dtype=int) if k == level else np.ones((side, side), int),
                [k, n + k],
            )
        for tables in self._tables:
            terms = list(common)
            for senders, receivers, counts in tables:
                labels = self._cut(senders) + [n + k for k in self._cut(receivers)]
                terms += (
                    weigh(counts.astype(int)).reshape([self.grid[k % n] for k in labels]),
                    labels,
                )
            holders = [k + n * (k in crossed) for k in range(n)]
            total += np.einsum(*terms, holders, optimize=("greedy", _LARGEST_INTERMEDIATE))
        return total

    def _cut(self, axes: Iterable[int]) -> list[int]:
        return [k for axis in axes for k, owner in enumerate(self._owners) if owner == axis]


def forwarding_for(exchange: Exchange, most_peers: int, longest: int) -> Forwarding | None:
    """None unless some rank would have more than `most_peers`. No axis is to pass `longest`."""
    target, sources = exchange.results[0].layout, exchange.sources
    ranks = math.prod(target.mesh)
    if all(ranks // target.ways(_uncrossed(x, target)) <= most_peers + 1 for x in sources):
        return None
    if sum(len(sides_of(n, longest)) for n in target.mesh) < 2:  # A prime mesh is no grid.
        return None
    dims = (pair for x in sources for pair in zip(x.layout.dims, target.dims, strict=True))
    if any(_is_too_long(old, new, ranks) for old, new in dims):
        return None
    found = Forwarding(exchange, longest, most_peers)
    return found if len(found.hops) > 1 else None


def _uncrossed(source: Source, target: Layout) -> set[int]:
    sides = zip(source.layout.dims, target.dims, source.maps, strict=True)
    unchanged = (old for old, new, mapping in sides if old is new and mapping is None)
    return {*source.tied(target), *(axis for dim in unchanged for axis in dim.axes)}


def _tables(source: Source, target: Layout) -> list[Table]:
    tables = [Table((a,), (a,), np.eye(target.mesh[a], dtype=int)) for a in source.tied(target)]
    for old, new, mapping in zip(source.layout.dims, target.dims, source.maps, strict=True):
        i, j, n = _shared(old, new, mapping)
        if _is_product(old, new):
            given, taken = np.zeros((old.parts, 1), int), np.zeros((1, new.parts), int)
            (varies, k), (fixed, m) = ((given, i), (taken, j))[
                :: 1 if len(_filled(new)) == 1 else -1
            ]
            np.add.at(varies.reshape(-1), k, n)
            fixed.flat[m] = 1
            tables += Table(old.axes, (), given), Table((), new.axes, taken)
        else:
            np.add.at(counts := np.zeros((old.parts, new.parts), np.int64), (i, j), n)
            narrow = np.min_scalar_type(counts.max())  # Every worker is sent the tables.
            tables.append(Table(old.axes, new.axes, counts.astype(narrow)))
    unsplit = math.prod(x.counts.item() for x in tables if x.counts.size == 1)
    return [*(x for x in tables if x.counts.size > 1), Table((), (), np.array([[unsplit]]))]


def _filled(dim: Dim) -> list[int]:
    return [part for part, length in enumerate(dim.lengths) if length]


def _shared(old: Dim, new: Dim, mapping: DimMap | None) -> np.ndarray:
    """Pairs of parts, and how many indices each pair shares."""
    if old.plain and new.plain:
        return tally(old, new, mapping)
    pairs = itertools.product(_filled(old), _filled(new))
    runs = [(i, j, math.prod(x.shape)) for i, j in pairs for x in overlap(old, i, new, j, mapping)]
    return np.array(runs, np.int64).reshape(-1, 3).T


def _is_product(old: Dim, new: Dim) -> bool:
    """Whether their table is a column times a row, which take far less room."""
    return len(_filled(old)) == 1 or len(_filled(new)) == 1


def _is_too_long(old: Dim, new: Dim, ranks: int) -> bool:
    """Such a table would mean few peers along that dimension."""
    most = _MOST_ENTRIES if old.plain and new.plain else _MOST_VISITED
    return not _is_product(old, new) and old.parts * new.parts > most * ranks


def sides_of(length: int, longest: int) -> Sequence[int]:
    """A prime length cannot be cut."""
    first = max(k for k in range(1, math.isqrt(length) + 1) if not length % k)
    if length <= longest or first == 1:
        return [length] * (length > 1)
    return [*sides_of(first, longest), *sides_of(length // first, longest)]
