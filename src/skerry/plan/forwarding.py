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
from typing import Any, NamedTuple

import numpy as np

from skerry.layout import Dim, Layout
from skerry.layout.layout import parts_by_rank
from skerry.layout.overlap import overlap
from skerry.plan.exchange import Exchange, Source

_MOST_ENTRIES = 16  # in a table, for each rank. A larger one means few peers along that dimension
_LARGEST_INTERMEDIATE = 2**22  # elements, in a contraction


class Table(NamedTuple):
    """How many indices each part of the source has for each part of the result."""

    senders: tuple[int, ...]  # the mesh axes that number its rows
    receivers: tuple[int, ...]
    counts: np.ndarray


class Forwarding:
    def __init__(self, exchange: Exchange, longest: int) -> None:
        ((target, dtype),) = exchange.results
        self._mesh = target.mesh
        cut = [(a, side) for a, n in enumerate(self._mesh) for side in _sides(n, longest)]
        self._owners, self.grid = [axis for axis, _ in cut], tuple(side for _, side in cut)
        self._tables = [_tables(source, target) for source in exchange.sources]

        every = range(len(self.grid))
        fan_out, fan_in = (int(self._held(x, np.sign).max()) for x in ((), every))
        self.most_peers = max(fan_out, fan_in) - 1  # but for a rank that keeps nothing
        total = int(self._held(()).sum())
        crossing = {k: total - int(self._held((), level=k).sum()) for k in every}
        # Either way, a rank that trades with all the others uses the links of the reductions' tree.
        self.hops = sorted((k for k in every if crossing[k]), reverse=fan_in >= fan_out)
        self.moved = sum(crossing.values()) * dtype.itemsize
        on_the_way = (self._held(self.hops[:k]).max() for k in range(len(self.hops) + 1))
        self.most_held = int(max(on_the_way)) * dtype.itemsize

    def parcels(self, rank: int, crossed: Collection[int]) -> np.ndarray:
        """The sizes of those that a rank holds once they have crossed some axes. On those axes the
        index is the sender's coordinate, and on the others it is the receiver's."""
        own, other = np.unravel_index(rank, self.grid), np.indices(self.grid)
        ends = [(other[k], own[k]) if k in crossed else (own[k], other[k]) for k in range(len(own))]
        sender, receiver = (np.ravel_multi_index(x, self.grid) for x in zip(*ends, strict=True))
        sizes = np.zeros(self.grid, np.int64)
        for tables in self._tables:
            sizes += math.prod(
                counts[parts_by_rank(self._mesh, a)[sender], parts_by_rank(self._mesh, b)[receiver]]
                for a, b, counts in tables
            )
        return sizes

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
                terms += weigh(counts).reshape([self.grid[k % n] for k in labels]), labels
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
    dims = (pair for x in sources for pair in zip(x.layout.dims, target.dims, strict=True))
    if any(_entries(old, new) > _MOST_ENTRIES * ranks for old, new in dims):
        return None
    found = Forwarding(exchange, longest)
    return found if found.most_peers > most_peers and len(found.hops) > 1 else None


def _uncrossed(source: Source, target: Layout) -> set[int]:
    sides = zip(source.layout.dims, target.dims, source.maps, strict=True)
    unchanged = (old for old, new, mapping in sides if old is new and mapping is None)
    return {*source.tied(target), *(axis for dim in unchanged for axis in dim.axes)}


def _tables(source: Source, target: Layout) -> list[Table]:
    tables = [Table((a,), (a,), np.eye(target.mesh[a], dtype=int)) for a in source.tied(target)]
    for old, new, mapping in zip(source.layout.dims, target.dims, source.maps, strict=True):
        rows, columns = _filled(old), _filled(new)
        found = np.zeros((len(rows), len(columns)), np.int64)
        for (a, i), (b, j) in itertools.product(enumerate(rows), enumerate(columns)):
            found[a, b] = sum(math.prod(run.shape) for run in overlap(old, i, new, j, mapping))
        if 1 in found.shape:  # It is the product of a column and a row, which take far less room.
            given, taken = np.zeros((old.parts, 1), int), np.zeros((1, new.parts), int)
            given[rows], taken[:, columns] = (found, 1) if len(columns) == 1 else (1, found)
            tables += Table(old.axes, (), given), Table((), new.axes, taken)
        else:
            tables.append(
                Table(old.axes, new.axes, counts := np.zeros((old.parts, new.parts), int))
            )
            counts[np.ix_(rows, columns)] = found
    unsplit = math.prod(x.counts.item() for x in tables if x.counts.size == 1)
    return [*(x for x in tables if x.counts.size > 1), Table((), (), np.array([[unsplit]]))]


def _filled(dim: Dim) -> list[int]:
    return [part for part, length in enumerate(dim.lengths) if length]


def _entries(old: Dim, new: Dim) -> int:
    """Of their tables."""
    is_product = len(_filled(old)) == 1 or len(_filled(new)) == 1
    return old.parts + new.parts if is_product else old.parts * new.parts


def _sides(length: int, longest: int) -> Sequence[int]:
    """A prime length cannot be cut."""
    first = max(k for k in range(1, math.isqrt(length) + 1) if not length % k)
    if length <= longest or first == 1:
        return [length] * (length > 1)
    return [*_sides(first, longest), *_sides(length // first, longest)]
