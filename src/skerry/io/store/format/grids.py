"""Fitting Zarr's regular grid of chunks to uneven shards. Pure."""

import math
from collections.abc import Callable, Sequence
from functools import lru_cache, reduce
from typing import NamedTuple

import numpy as np

from skerry.io.store.format.manifest import BLOSC, Saved
from skerry.io.store.format.shards import LONGEST_READ, PAGE, PIECE
from skerry.layout import Dim, Layout, Spec
from skerry.layout.defaults import spread
from skerry.layout.layout import parts_by_rank
from skerry.layout.tiles import Box, intersect
from skerry.units import GiB, KiB, MiB

_SMALLEST_BLOCK = 256 * KiB  # below this, a file's sync costs more than its bytes
_CHUNK = 1 * MiB  # at most
_SMALLEST_FILE, _LONG_FILE, _LARGEST_FILE = (
    8 * MiB,
    64 * MiB,
    1 * GiB,
)  # if a block has more than one
_SHORT_ROW = 512  # bytes, below which copying a chunk costs more for its rows than for its elements
_MISFIT = 200  # how much worse a cut is, for each share of a shard that it moves or pads
_LEAST_SHIFT = 8  # blocks that such a cut is taken to shift, if they are large
STREAMS = 2  # that a plan has room for, so that a worker works while a disk does
PEERS = 8  # disks that one worker sends to at once, each of which needs a file of its own
_MOST_SOURCES = 32  # shards that are gathered to make up one block, however small they are
_PRIMES = 2, 3, 5, 7, 11, 13
_SLABS = 8  # into which a block is cut, at most
_SLACK = 1.15  # reading this much too much is cheaper than an exchange


class Grid(NamedTuple):
    layout: Layout  # each worker's shard is whole blocks, and mostly one
    chunk: tuple[int, ...]  # of a file
    block: tuple[int, ...]  # in files
    inner: tuple[int, ...]

    def saved(self, folder: str, spec: Spec) -> Saved:
        """With no homes yet. An array of one chunk for each worker is not worth compressing."""
        dtype, is_large = spec.dtype, math.prod(self.block) > 1 or self.chunk != self.inner
        saved = Saved(folder, spec.shape, dtype.name, dtype.itemsize, self.chunk, self.block, ())
        if dtype.kind in "mM":
            saved = saved._replace(dtype="int64", times=dtype.name)
        return saved._replace(inner=self.inner, codec=BLOSC if is_large else None)


class Slab(NamedTuple):
    """A stretch of every shard along one dimension, counted from the shard's own start."""

    dim: int
    start: int
    stop: int

    def of(self, box: Box) -> Box:
        rows = range(box[self.dim].start, box[self.dim].stop)[self.start : self.stop]
        return (*box[: self.dim], slice(rows.start, rows.stop), *box[self.dim + 1 :])


class Pace(NamedTuple):
    """How much of a shard is on its way to or from the disks at a time."""

    streams: int  # Those beyond `STREAMS` run only if there is memory to spare.
    piece: int  # bytes


def pace_for(nbytes: int) -> Pace:
    longest = LONGEST_READ if nbytes > 2 * GiB else PIECE
    piece = min(max(nbytes // 24, 768 * KiB) + 32 * KiB, longest) // PAGE * PAGE
    return Pace(min(max(nbytes // (16 * PIECE), STREAMS), 2 * PEERS), piece)


@lru_cache(maxsize=256)
def grid_for(spec: Spec, appends: bool = True) -> Grid:
    """As close to the array's own layout as can be, so that saving moves little but halos.

    Unless the store `appends`, each file is small enough to be written at once. Only the files'
    shape depends on that.
    """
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

    kept = _kept_uneven(spec, span, parts)
    taken = [(d, side) for d, side in enumerate(span) if d == kept]
    rest = _cuts([1 if d == kept else side for d, side in enumerate(span)], parts, itemsize)
    cuts = taken + rest
    counts = _counts(cuts, len(span))
    inner = [-(-whole // count) for whole, count in zip(span, counts)]
    size = math.prod(inner) * math.prod(counts) * itemsize
    wanted = max(min(round(size / _SMALLEST_FILE), PEERS), -(-size // _LARGEST_FILE))
    wanted = max(wanted, min(round(STREAMS * size / _SMALLEST_FILE), STREAMS))  # one for each
    # With several files for each peer, one's disk works while another is sent, and a path that is
    # slow ends up with more streams than the others.
    wanted = max(wanted, min(size // _LONG_FILE, 4 * PEERS))
    rest.sort(key=lambda cut: cut[::-1])

    def take(count: int, suits: Callable[[_Cut], bool] = bool) -> None:
        for cut in filter(suits, list(rest)):
            if math.prod(ways for _, ways in taken) < count:
                taken.append(cut)
                rest.remove(cut)

    if cuts and not layout.plain:  # Each of its `slabs` must be whole files.
        take(_SLABS, lambda cut: cut[0] == _slab_dim(counts))
        wanted = max(wanted, min(round(size / _SMALLEST_FILE), _SLABS * PEERS))
    take(wanted)
    take(0 if appends else -(-size // (2 * min(pace_for(size).piece, PIECE))))
    block = _counts(taken, len(span))
    chunk = [side * count // files for side, count, files in zip(inner, counts, block)]
    dims = [
        Dim.cut(along, (min(size, k * side * count) for k in range(ways + 1)))
        for along, size, side, count, ways in zip(axes, layout.shape, chunk, block, parts)
    ]
    if kept is not None:
        dims[kept], block[kept] = layout.dims[kept], 1
    return Grid(Layout(layout.mesh, dims), tuple(chunk), tuple(block), tuple(inner))


def _kept_uneven(spec: Spec, span: Sequence[int], parts: Sequence[int]) -> int | None:
    """A dimension whose shards have a few large rows each. Equal blocks would drift right off
    them, and most of the array would move. So each row gets files of its own, and none does."""
    for d, dim in enumerate(spec.layout.dims) if spec.layout.plain else ():
        is_balanced = (dim.parts, dim.longest) == (parts[d], span[d])
        drifts = is_balanced and dim.parts * dim.longest - dim.size >= dim.longest
        row = math.prod(span) * spec.dtype.itemsize // span[d]
        if drifts and 1 < span[d] <= 4 * PEERS and 2 * row >= _SMALLEST_FILE:
            return d
    return None


_Cut = tuple[int, int]  # a dimension, and into how many parts each of its parts so far is cut


def _counts(cuts: Sequence[_Cut], ndim: int) -> list[int]:
    return [math.prod(ways for dim, ways in cuts if dim == d) for d in range(ndim)]


def _slab_dim(counts: Sequence[int]) -> int:
    return counts.index(max(counts))


def _cuts(span: Sequence[int], parts: Sequence[int], itemsize: int) -> list[_Cut]:
    """Those that make inner chunks of a block. Any few of them make files of whole chunks.

    Stages stream along the first dimension, and hold a chunk's thickness of it, so that is made
    thin first. Then all are cut about equally often, so that a selection reads little whichever
    way it lies. A cut that does not come out even pads each block, and shifts all the later ones.
    """

    def side(d: int, ways: int = 1) -> int:
        return -(-span[d] // (counts[d] * ways))

    def price(cut: _Cut) -> tuple[bool, float]:
        d, ways = cut
        misfit = (side(d, ways) * ways - side(d)) * counts[d] * shifts[d] / span[d]
        is_short = d == len(span) - 1 and side(d, ways) * itemsize < _SHORT_ROW
        excess = max(1, ways / needed / 2) ** 3  # which leaves chunks under half their size
        return is_short, counts[d] * ways / span[d] ** lean * (1 + _MISFIT * misfit) * excess

    cuts, counts, size = list[_Cut](), [1] * len(span), math.prod(span) * itemsize
    thickest = max(1 * MiB, min(size // 16, 4 * MiB), min(size // 64, 128 * MiB))
    largest = _CHUNK if size <= _CHUNK else min(max(size // 48, 384 * KiB), _CHUNK)
    lean = 0.25 * (size > _LARGEST_FILE)  # towards cubes, where a patch would read too much
    # To shift a large block at all takes a pass over it, and its edges cross the links.
    shifts = [max(n, _LEAST_SHIFT) if lean and n > 1 else n for n in parts]
    while (needed := math.prod(map(side, range(len(span)))) * itemsize / largest) > 1:
        is_thick = side(0) > 1 and side(0) * size // span[0] > thickest
        dims = [0] if is_thick else [d for d in range(len(span)) if side(d) > 1]
        options = [(d, ways) for d in dims for ways in (*_PRIMES, side(d)) if ways <= side(d)]
        cuts.append(cut := min(options, key=price))
        counts[cut[0]] *= cut[1]
    return cuts


def slabs(spec: Spec) -> list[Slab]:
    """Every block, in a few parts that are whole files, or none if it cannot be cut."""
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
