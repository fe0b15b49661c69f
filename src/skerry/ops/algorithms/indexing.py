"""Reading and writing rows that other workers hold. All of advanced indexing comes down to these.

Operands are the array here, the array there, and then the pairing's own; a result is left out.
"""

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from skerry.layout import Layout
from skerry.layout.tiles import TILE, Box, extent, tiles
from skerry.ops.algorithms.group import Group
from skerry.ops.algorithms.pairings import ByIndex, Pairing
from skerry.ops.algorithms.routing import Batch, Wave, rounds
from skerry.ops.algorithms.rows import Rows, numbers, unravel
from skerry.worker import memory
from skerry.worker.context import Worker


@dataclass(frozen=True)
class Side:
    layout: Layout
    dims: tuple[int, ...]  # those that number its rows

    @property
    def axes(self) -> tuple[int, ...]:
        return tuple(axis for d in self.dims for axis in self.layout.dims[d].axes)


@dataclass(frozen=True)
class Route:
    """The two sides' rows have the same shape, and are cut in the same way."""

    here: Side
    there: Side
    pairing: Pairing
    limit: int  # rows in a batch
    width: int  # elements of each row that travel at once
    local: bool = False  # every row is known to be paired with one on the same worker

    def rounds(
        self, worker: Worker, shards: Sequence[Any], merge: bool = False
    ) -> Iterator[tuple[Batch, list[Wave]]]:
        dims = [self.there.layout.dims[d] for d in self.there.dims]
        batches = self.pairing(shards, dims, self.limit)
        if self.local:
            batches = (batch._replace(owner=None) for batch in batches)
        group = Group(worker, () if self.local else self.there.axes)
        return rounds(group, batches, self.limit, np.dtype(np.intp), merge)


@dataclass(frozen=True)
class Pull:
    """`here[...] = there[...]`: integer indexing, and assignment through a mask."""

    route: Route
    fresh: bool  # the array here is new, and every row of it is paired

    def __call__(self, worker: Worker, shards: list[Any]) -> list[np.ndarray]:
        route = self.route
        if self.fresh:
            out = memory.empty(route.here.layout.local_shape(worker.rank), shards[0].dtype)
        else:
            out = _writable(shards, 0)
        source, *operands = shards[not self.fresh :]
        if self._is_one_call(source, operands):
            self._take(worker, source, operands[0], out)
            return [out]
        here, there = Rows(out, route.here.dims), Rows(source, route.there.dims)
        for batch, waves in route.rounds(worker, operands, merge=True):
            for box in tiles(here.shape, route.width):
                found = np.empty((len(batch.there), *extent(box)), out.dtype)
                for wave in waves:
                    wave.back(there.get(wave.forward(batch.there), box), found)
                here.set(batch.here, box, found if batch.copies is None else found[batch.copies])
        return [out]

    def _is_one_call(self, source: np.ndarray, operands: list[np.ndarray]) -> bool:
        """Whether NumPy's `take` can do it all, with no large copy of either operand."""
        route, index = self.route, operands[0]
        return (
            route.local
            and isinstance(route.pairing, ByIndex)
            and len(operands) == 1
            and route.here.dims == tuple(range(d := route.there.dims[0], d + index.ndim))
            and source.flags.c_contiguous
            and (index.size <= TILE or (index.dtype == np.intp and index.flags.c_contiguous))
        )

    def _take(self, worker: Worker, source: np.ndarray, index: np.ndarray, out: np.ndarray) -> None:
        layout, (d,) = self.route.there.layout, self.route.there.dims
        index = index.astype(np.intp, copy=False)
        if layout.dims[d].parts > 1:
            index = index - layout.dims[d].cuts[layout.part(d, worker.rank)]
        if out.size:
            source.take(index, d, out, mode="wrap")  # the default mode buffers `out`


@dataclass(frozen=True)
class Push:
    """`there[...] = here[...]`: selecting by a mask, repeating, and assignment by integers.

    Where rows meet, `combine` joins them. Without it, if `ordered`, the last one here wins: no
    dimension of the rows here may be split but one, which must be plain.
    """

    route: Route
    fresh: bool  # the array there is new, and every row of it is paired
    combine: np.ufunc | None = None
    ordered: bool = False

    def __call__(self, worker: Worker, shards: list[Any]) -> list[np.ndarray]:
        route = self.route
        here = self._rows(worker, shards[0])
        if self.fresh:
            out = memory.empty(route.there.layout.local_shape(worker.rank), here.dtype)
        else:
            out = _writable(shards, 1)
        there = Rows(out, route.there.dims)
        turns = Turns(route.here, worker.rank, there.count) if self.ordered else None
        for batch, waves in route.rounds(worker, shards[2 - self.fresh :]):
            for box in tiles(there.shape, route.width):
                values = here.get(batch.here, box)
                for wave in waves:
                    rows, arrived = wave.forward(batch.there), wave.forward(values)
                    if self.combine:
                        there.combine(self.combine, rows, box, arrived)
                    elif turns:
                        theirs = wave.forward(turns.of(batch.here))
                        for _, own in wave.coming:
                            wins = turns.claim(rows[own], theirs[own])
                            there.set(rows[own][wins], box, arrived[own][wins])
                    else:
                        there.set(rows, box, arrived)
        return [out]

    def _rows(self, worker: Worker, shard: np.ndarray) -> Any:
        side = self.route.here
        return Rows(np.broadcast_to(shard, side.layout.local_shape(worker.rank)), side.dims)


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


class Turns:
    """Lets the last of several writes to a row win, in whatever order they arrive.

    A *turn* is a stretch of rows that one worker holds and sends in order. Turns are numbered in
    the whole array's order, and are few, so remembering each row's latest costs about a byte.
    """

    def __init__(self, side: Side, rank: int, rows: int) -> None:
        layout = side.layout
        split = max(side.dims, key=lambda d: layout.dims[d].parts)
        self._parts, self._part = layout.dims[split].parts, layout.part(split, rank)
        self._length = math.prod(layout.local_shape(rank)[d] for d in side.dims if d >= split)
        count = self._parts * math.prod(layout.shape[d] for d in side.dims if d < split)
        self._latest = memory.meter.count(np.zeros(rows, np.min_scalar_type(count)))

    def of(self, rows: np.ndarray | slice) -> np.ndarray:
        turns = numbers(rows) // max(1, self._length) * self._parts + self._part
        return turns.astype(self._latest.dtype)

    def claim(self, rows: np.ndarray, turns: np.ndarray) -> np.ndarray:
        """Which of one worker's writes are the latest so far."""
        wins = turns >= self._latest.take(rows)
        self._latest[rows[wins]] = turns[wins]
        return wins


def _writable(shards: list[Any], index: int) -> np.ndarray:
    """The operand itself if nothing else can see it, or else a copy."""
    own = memory.reused(shards, index, shards[index].shape, shards[index].dtype)
    return memory.meter.count(np.array(shards[index], order="C")) if own is None else own
