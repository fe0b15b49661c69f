"""Masks and repeats: each row appears as often as its count says, in order."""

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from skerry.layout import Dim, Layout
from skerry.layout.tiles import Box, extent, tiles
from skerry.ops.routing import Batch, numbers
from skerry.ops.rows import Push, locate, unravel
from skerry.worker.context import Worker
from skerry.worker.lazy import read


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


@dataclass(frozen=True)
class PushPositions(Push):
    """Sends the coordinates of each row here, or its flat index, in place of its elements."""

    flat: bool = False

    def _rows(self, worker: Worker, shard: np.ndarray) -> Any:
        return _Positions(self.route.here.layout, worker.rank, self.flat)


class _Positions:
    dtype = np.dtype(np.intp)

    def __init__(self, layout: Layout, rank: int, flat: bool) -> None:
        self._layout, self._flat = layout, flat
        self._spans = [dim.spans[layout.part(d, rank)] for d, dim in enumerate(layout.dims)]

    def get(self, rows: np.ndarray | slice, box: Box) -> np.ndarray:
        lengths = [stop - start for span in self._spans for start, stop in span]
        digits, columns = iter(unravel(numbers(rows), lengths)), list[Any]()
        for dim, span in zip(self._layout.dims, self._spans, strict=True):
            index = columns.pop() if self._flat and columns else 0
            for factor, (start, _) in zip(dim.factors, span, strict=True):
                index = next(digits) + (index * factor.size + start)
            columns.append(index)
        return np.stack(columns[box[0]], 1)
