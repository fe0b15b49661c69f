"""Fitting Zarr's regular grid of chunks to uneven shards. Pure."""

import math
from collections.abc import Sequence
from functools import lru_cache, reduce
from typing import NamedTuple

import numpy as np

from skerry.layout import Dim, Layout, Spec
from skerry.layout.defaults import spread
from skerry.layout.layout import parts_by_rank
from skerry.layout.tiles import Box, intersect
from skerry.units import KiB, MiB

_SMALLEST_BLOCK = 256 * KiB  # below this, a file's sync costs more than its bytes
_SMALLEST_CHUNK, _LARGEST_CHUNK = 1 * MiB, 4 * MiB
_MOST_SOURCES = 32  # shards that are gathered to make up one block, however small they are
_SLABS = 8  # into which a block is cut, at most
_SLACK = 1.15  # reading this much too much is cheaper than an exchange


class Grid(NamedTuple):
    layout: Layout  # each worker's shard is a whole block, or empty
    chunk: tuple[int, ...]
    block: tuple[int, ...]  # in chunks


class Slab(NamedTuple):
    """A stretch of every shard along one dimension, counted from the shard's own start."""

    dim: int
    start: int
    stop: int

    def of(self, box: Box) -> Box:
        rows = range(box[self.dim].start, box[self.dim].stop)[self.start : self.stop]
        return (*box[: self.dim], slice(rows.start, rows.stop), *box[self.dim + 1 :])


@lru_cache(maxsize=256)
def grid_for(spec: Spec) -> Grid:
    """As close to the array's own layout as can be, so that saving moves little but halos."""
    layout, itemsize = spec.layout, spec.dtype.itemsize
    axes = [list(dim.axes) for dim in layout.dims]
    for axis, d in spread(layout.mesh, layout.replicas, [x.longest for x in layout.dims]).items():
        axes[d].append(axis)  # replicas share the work
    parts = [math.prod(layout.mesh[axis] for axis in along) for along in axes]
    span = [max(1, -(-size // count)) for size, count in zip(layout.shape, parts)]
    sources = _MOST_SOURCES
    for d in reversed(range(len(span))):
        short = -(-_SMALLEST_BLOCK // (math.prod(span) * itemsize))
        shard = max(1, layout.dims[d].longest)
        span[d] = max(1, min(layout.shape[d], span[d] * short, shard * sources))
        sources //= -(-span[d] // shard)

    limit = min(max(math.prod(span) * itemsize // 16, _SMALLEST_CHUNK), _LARGEST_CHUNK) // itemsize
    chunk = list(span)
    for d in range(len(span)):
        chunk[d] = _side(
            span[d], max(1, limit // math.prod(chunk[d + 1 :]) // math.prod(chunk[:d]))
        )
    block = tuple(-(-whole // side) for whole, side in zip(span, chunk))
    dims = (
        Dim.cut(along, (min(size, k * side * count) for k in range(ways + 1)))
        for along, size, side, count, ways in zip(axes, layout.shape, chunk, block, parts)
    )
    return Grid(Layout(layout.mesh, dims), tuple(chunk), block)


def slabs(spec: Spec) -> list[Slab]:
    """Every block, in a few parts that are whole chunks, or none if it cannot be cut."""
    grid = grid_for(spec)
    counts = np.minimum(grid.block, _SLABS)
    if counts[d := int(counts.argmax())] < 2:
        return []
    rows = grid.chunk[d] * -(-grid.block[d] // _SLABS)
    return [Slab(d, k, k + rows) for k in range(0, grid.layout.dims[d].longest, rows)]


@lru_cache(maxsize=256)
def reading_layout(target: Layout, chunk: tuple[int, ...]) -> Layout:
    """Where to read chunks to, on the way to `target`, so that few are read twice."""
    mesh, plain = target.mesh, target.with_partial(())
    grid = [-(-size // side) for size, side in zip(target.shape, chunk)]
    if math.prod(grid) <= 1 or not target.size:
        return plain if plain.plain else plain.rebalanced()
    if plain.plain and _touched(plain, chunk) <= _SLACK * max(plain.largest, math.prod(chunk)):
        return plain
    chosen = spread(mesh, range(len(mesh)), grid)
    anywhere = [sorted(axis for axis in chosen if chosen[axis] == d) for d in range(len(grid))]
    near, even = (
        _on_grid(target, chunk, grid, axes) for axes in ([d.axes for d in target.dims], anywhere)
    )
    return near if near.largest <= max(_SLACK * target.largest, even.largest) else even


def _shared(stage: Layout, target: Layout) -> list[list[int]] | None:
    """For each part of each dimension, how much two layouts that differ only in cuts agree on."""
    alike = all(a.axes == b.axes for a, b in zip(stage.dims, target.dims))
    if not (alike and target.plain) or target.partial:
        return None
    return [
        [max(0, min(b, d) - max(a, c)) for ((a, b),), ((c, d),) in zip(ours.spans, theirs.spans)]
        for ours, theirs in zip(stage.dims, target.dims)
    ]


def trade(stage: Layout, target: Layout) -> tuple[int, int] | None:
    """If only thin edges lie elsewhere: the most that a worker buffers, and all that moves."""
    if (common := _shared(stage, target)) is None:
        return None
    kept = reduce(np.multiply.outer, common, np.array(1))
    most = sum(
        int((reduce(np.multiply.outer, [dim.lengths for dim in x.dims], np.array(1)) - kept).max())
        for x in (stage, target)
    )
    copies = math.prod(target.mesh[axis] for axis in target.replicas)
    return (most, copies * (target.size - int(kept.sum()))) if most <= target.largest // 8 else None


def edges(ours: Layout, theirs: Layout, rank: int) -> dict[int, Box]:
    """Where this rank's box in one layout meets other ranks' in the other, within one replica."""
    if ours is theirs:
        return {}
    box, copy = ours.box(rank), parts_by_rank(ours.mesh, ours.replicas)
    near = copy == copy[rank]
    for side, dim in zip(box, theirs.dims):
        cuts, part = np.array(dim.cuts), parts_by_rank(theirs.mesh, dim.axes)
        near &= (cuts[part] < side.stop) & (side.start < cuts[part + 1])
    others = (peer for peer in np.flatnonzero(near).tolist() if peer != rank)
    return {peer: common for peer in others if (common := intersect(box, theirs.box(peer)))}


def _side(length: int, most: int) -> int:
    """A chunk's side, up to `most`, whose multiples overshoot `length` least."""
    fewest = -(-length // most)
    sides = (-(-length // count) for count in range(fewest, min(2 * fewest, fewest + 64)))
    return min(sides, key=lambda side: -length % side)


def _touched(layout: Layout, chunk: Sequence[int]) -> int:
    """The most elements that a worker reads, in whole chunks, to fill its shard."""
    return math.prod(
        side * max(-(-b // side) - a // side for ((a, b),) in dim.spans if a < b)
        for dim, side in zip(layout.dims, chunk)
    )


def _on_grid(
    like: Layout, chunk: Sequence[int], grid: Sequence[int], axes: Sequence[Sequence[int]]
) -> Layout:
    dims = []
    for size, side, count, along in zip(like.shape, chunk, grid, axes):
        cuts = Dim.balanced(count, along, like.mesh).cuts
        dims.append(Dim.cut(along, (min(size, cut * side) for cut in cuts)))
    return Layout(like.mesh, dims)
