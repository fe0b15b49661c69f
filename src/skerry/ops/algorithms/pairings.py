"""The two ways in which rows of one array, *here*, are paired with rows of another, *there*."""

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any, Protocol

import numpy as np

from skerry.layout import Dim
from skerry.layout.tiles import extent, tiles
from skerry.ops.algorithms.routing import Batch
from skerry.ops.algorithms.rows import locate
from skerry.worker.lazy import read


class Pairing(Protocol):
    def __call__(self, shards: Sequence[Any], there: Sequence[Dim], limit: int) -> Iterator[Batch]:
        """Batches of at most `limit` pairs, in the order of the rows here."""


@dataclass(frozen=True)
class ByIndex:
    """Its operands, one for each dimension there, broadcast to the rows here and are in bounds."""

    def __call__(self, shards: Sequence[Any], there: Sequence[Dim], limit: int) -> Iterator[Batch]:
        indices, start = np.broadcast_arrays(*shards), 0
        for box in tiles(indices[0].shape, limit):
            own = [_from_front(read(x, box), dim.size) for x, dim in zip(indices, there)]
            yield Batch(slice(start, start := start + len(own[0])), *locate(there, own))


@dataclass(frozen=True)
class ByCount:
    """Each row here has as many rows there as its count says, in order: a mask has 0 or 1.

    A shard is made of equal *stretches*, each unbroken in the whole array's order. The operands
    are the counts, each stretch's total, and the running total over the whole array at its end.
    """

    def __call__(self, shards: Sequence[Any], there: Sequence[Dim], limit: int) -> Iterator[Batch]:
        counts, totals, ends = shards
        shifts, done = ends - np.cumsum(totals), 0
        for here in (_hits if counts.dtype == bool else _repeats)(counts, limit):
            places = np.arange(done, done := done + len(here))
            places += shifts.take(here // (counts.size // len(ends))) if len(ends) > 1 else shifts
            yield Batch(here, *locate(there, [places]))


@dataclass(frozen=True)
class Totals:
    """The task that sums each stretch for `ByCount`. It is local, so it may raise."""

    lengths: tuple[int, ...]  # how many stretches each rank has

    def __call__(self, worker: Any, shards: list[Any]) -> list[np.ndarray]:
        (counts,), totals, start = shards, np.zeros(self.lengths[worker.rank], np.int64), 0
        length = math.prod(counts.shape) // max(1, len(totals))
        for box in tiles(counts.shape):
            tile, size = read(counts, box).reshape(-1), math.prod(extent(box))
            if tile.dtype != bool and tile.min() < 0:
                raise ValueError("repeats may not contain negative values.")
            first, last = start // length, (start + size - 1) // length
            edges = np.maximum(np.arange(first, last + 1) * length - start, 0)
            if tile.dtype == bool and len(edges) <= 16:
                sums: Any = [np.count_nonzero(piece) for piece in np.split(tile, edges[1:])]
            else:
                sums = np.add.reduceat(tile, edges, dtype=np.int64)
            totals[first : last + 1] += sums
            start += size
        return [totals]


def _from_front(index: np.ndarray, size: int) -> np.ndarray:
    index = index.astype(np.intp, copy=False).reshape(-1)
    return np.where(index < 0, index + size, index) if index.min() < 0 else index


def _hits(mask: np.ndarray, limit: int) -> Iterator[np.ndarray]:
    """Tiles are pooled, so that a sparse mask takes few rounds."""
    pool: list[np.ndarray] = []
    start = pooled = 0
    for box in tiles(mask.shape, max(1, limit // 2)):
        found = np.flatnonzero(mask[box])
        if pooled + len(found) > limit:
            yield np.concatenate(pool)
            pool, pooled = [], 0
        pool.append(found + start)
        start, pooled = start + math.prod(extent(box)), pooled + len(found)
    if pooled:
        yield np.concatenate(pool)


def _repeats(counts: np.ndarray, limit: int) -> Iterator[np.ndarray]:
    for (side,) in tiles(counts.shape, limit):
        ends = np.cumsum(counts[side], dtype=np.int64)
        for start in range(0, int(ends[-1]), limit):
            first, last = np.searchsorted(ends, [start, start + limit])
            own: Any = np.diff(ends[first : last + 1].clip(start, start + limit), prepend=start)
            yield np.repeat(np.arange(len(own)) + (side.start + first), own)
