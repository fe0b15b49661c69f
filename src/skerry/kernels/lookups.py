"""Looking values up in a sorted table, and counting them into bins."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any, Literal

import numpy as np

from skerry.kernels import memory
from skerry.kernels.base import Kernel, Wanted
from skerry.kernels.lazy import Local, read_contiguous, stored
from skerry.kernels.tiles import TILE, tiles

Side = Literal["left", "right"]
_FEW = 4096  # up to this many bins, sorting a tile beats finding each value's own


class Lookup:
    """Called with the tables, of which the first is sorted, and then the values.

    If the tables are split, a value goes to the part where it would be inserted on `side`.
    """

    side: Side

    def __call__(self, *operands: np.ndarray) -> np.ndarray:
        raise NotImplementedError

    def in_part(self, start: int, before: Sequence[np.ndarray], *operands: Any) -> np.ndarray:
        """The answer from a part that begins at `start`, just after the entries `before`."""
        return self(*operands)


@dataclass(frozen=True)
class Position(Lookup):
    side: Side

    def __call__(self, *operands: np.ndarray) -> np.ndarray:
        table, values = operands
        if len(table) <= _FEW:
            return np.asarray(table.searchsorted(values, self.side))
        # In order, each search finds the last one's path still in the cache.
        order, found = values.argsort(None), np.empty(values.size, np.intp)
        found[order] = table.searchsorted(values.take(order), self.side)
        return found.reshape(values.shape)

    def in_part(self, start: int, before: Sequence[np.ndarray], *operands: Any) -> np.ndarray:
        return self(*operands) + start


@dataclass(frozen=True)
class Member(Lookup):
    side = "left"

    def __call__(self, *operands: np.ndarray) -> np.ndarray:
        table, values = operands
        if len(table) <= 32:
            return np.isin(values, table)
        return np.asarray(table.take(Position("left")(table, values), mode="clip") == values)


@dataclass(frozen=True)
class Interpolated(Lookup):
    left: Any
    right: Any
    side = "right"

    def __call__(self, *operands: np.ndarray) -> np.ndarray:
        knots, heights, values = operands
        return np.asarray(np.interp(values, knots, heights, self.left, self.right))

    def in_part(self, start: int, before: Sequence[np.ndarray], *operands: Any) -> np.ndarray:
        found, (*tables, values) = self(*operands), operands
        if start:
            early = values < tables[0][0]
            bridge = [np.append(last, table[0]) for last, table in zip(before, tables, strict=True)]
            found[early] = self(*bridge, values[early])
        return found


@dataclass(frozen=True)
class Tally(Kernel):
    """`function(totals, tables, tiles)` adds a tile of each of the samples to the totals."""

    function: Callable[..., None]
    tables: int
    samples: int
    accumulates = True

    def __call__(self, shards: list[Local], wanted: Sequence[Wanted]) -> Sequence[Local]:
        tables, rest = [stored(x) for x in shards[: self.tables]], shards[self.tables :]
        samples, earlier = rest[: self.samples], rest[self.samples :]
        out = stored(earlier[0]) if earlier else memory.meter.count(np.zeros(*wanted[0]))
        for box in tiles(samples[0].shape, 2 * TILE):
            self.function(out, tables, [read_contiguous(x, box).reshape(-1) for x in samples])
        return [out]


def occurrences(out: np.ndarray, tables: list[np.ndarray], samples: list[np.ndarray]) -> None:
    """How often each entry of a short table occurs."""
    values = np.sort(samples[0], stable=samples[0].itemsize == 1)
    out += values.searchsorted(tables[0], "right") - values.searchsorted(tables[0], "left")


def histogram(out: np.ndarray, edges: list[np.ndarray], samples: list[np.ndarray]) -> None:
    """One sample for each set of edges, and then perhaps the weights."""
    if len(samples) == 1 and len(out) <= _FEW:
        values = np.sort(samples[0], stable=samples[0].itemsize == 1)
        ends = values.searchsorted(edges[0])
        ends[-1] = values.searchsorted(edges[0][-1], "right")
        out += np.diff(ends)
        return
    inside = np.logical_and.reduce([(e[0] <= x) & (x <= e[-1]) for e, x in zip(edges, samples)])
    samples = samples if inside.all() else [x[inside] for x in samples]
    bins: Any = 0
    for own, values in zip(edges, samples):
        bins = bins * (len(own) - 1) + _bin_of(own, values)
    weights = samples[-1].astype(out.dtype) if len(samples) > len(edges) else out.dtype.type(1)
    np.add.at(out.reshape(-1), bins, weights)


def _bin_of(edges: np.ndarray, values: np.ndarray) -> np.ndarray:
    """Guess as if the edges were even, and search only for the values that this gets wrong."""
    last, low, high = len(edges) - 2, float(edges[0]), float(edges[-1])
    scale = (last + 1) / (high - low) if high > low else 0.0
    found = (np.subtract(values, low, dtype=float) * scale).astype(np.intp).clip(0, last)
    wrong = np.flatnonzero((values < edges.take(found)) | (values >= edges[1:].take(found)))
    found[wrong] = np.minimum(Position("right")(edges, values[wrong]) - 1, last)
    return found


def digitize_by(bins: np.ndarray, values: np.ndarray, right: bool) -> np.ndarray:
    return np.asarray(np.digitize(values, bins, right))
