"""A matrix whose blocks are dealt round a grid of workers, like cards.

Elimination finishes with the leading rows and columns first. Workers that hold one stretch each
would fall idle in turn, while dealt blocks keep them all busy to the end.
"""

import itertools
from collections.abc import Iterator, Sequence
from functools import cached_property
from typing import Any

import numpy as np

from skerry.layout import Dim, Layout
from skerry.ops.group import Group
from skerry.worker import memory
from skerry.worker.context import Worker
from skerry.worker.lazy import Local, read
from skerry.worker.spill import spill

_RUN = 512  # elements
_LINES = 64  # that are copied at once, so that a transposed copy stays in the cache

Indices = Sequence[np.ndarray]  # for each member of a group, which rows or columns it holds


class Side(Group):
    """The workers among which the rows are dealt, or the columns."""

    def __init__(self, worker: Worker, dim: Dim, block: int) -> None:
        super().__init__(worker, dim.axes)
        self.block, self.length, every = block, dim.size, np.arange(dim.size)
        self.stretches = np.split(every, dim.cuts[1:-1])
        owners = every // block % self.size
        self.dealt = [every[owners == member] for member in range(self.size)]
        self.mine = self.dealt[self.member]

    def owner(self, index: int) -> int:
        return index // self.block % self.size

    def before(self, index: int) -> int:
        """How many of this worker's come before an index of the whole matrix."""
        return int(self.mine.searchsorted(index))

    def between(self, start: int, stop: int) -> slice:
        return slice(self.before(start), self.before(stop))

    def onwards(self, start: int) -> Indices:
        return [held[held.searchsorted(start) :] for held in self.dealt]

    def broadcast(self, data: np.ndarray, root: int) -> np.ndarray:
        """The root's `data`, down a binomial tree. That of the others gives only its shape."""
        place = (self.member - root) % self.size
        if self.size == 1:
            return data
        if place:
            data, parent = np.empty(data.shape, data.dtype), place - (1 << place.bit_length() - 1)
            self.transfer((), [((parent + root) % self.size, data)])
        data = np.ascontiguousarray(data)
        children = (place + (1 << k) for k in range(place.bit_length(), self.size.bit_length()))
        self.transfer([((k + root) % self.size, data) for k in children if k < self.size], ())
        return data

    def move(self, x: np.ndarray, old: Indices, out: np.ndarray, new: Indices, axis: int) -> None:
        """Fill the lines of `out` with those of the members' `x` that have the same indices."""
        sends, receives, places = [], [], []

        def room(count: int) -> np.ndarray:
            return np.empty((count, out.shape[1]) if axis == 0 else (len(out), count), x.dtype)

        for peer in range(self.size):
            given, wanted = _common(old[self.member], new[peer])
            if peer == self.member:
                _copy_lines(x, given, out, wanted, axis)
                continue
            sends.append((peer, part := room(len(given))))
            _copy_lines(x, given, part, np.arange(len(given)), axis)
            places.append(_common(old[peer], new[self.member])[1])
            receives.append((peer, room(len(places[-1]))))
        self.transfer(sends, receives)
        for wanted, (_, part) in zip(places, receives, strict=True):
            _copy_lines(part, np.arange(len(wanted)), out, wanted, axis)


class Stopped(Exception):
    """The task has been cancelled, and every worker leaves it at this same point."""


class Dealt:
    """One worker's blocks of a matrix, side by side in `local`. All workers make the same calls."""

    def __init__(self, worker: Worker, rows: Side, columns: Side, local: np.ndarray) -> None:
        self.worker, self.rows, self.columns, self.local = worker, rows, columns, local
        self.block, self.height = rows.block, rows.length

    @classmethod
    def of(
        cls,
        worker: Worker,
        x: Local,
        layout: Layout,
        block: int,
        dtype: np.dtype,
        order: Any = None,
    ) -> "Dealt":
        """From a shard of a matrix. With an `order`, row k is its row `order[k]`."""
        rows, columns = (Side(worker, dim, block) for dim in layout.dims)
        a = cls(worker, rows, columns, memory.empty((len(rows.mine), len(columns.mine)), dtype))
        dealt = rows.dealt if order is None else [order[held] for held in rows.dealt]
        a._copy(x, rows.stretches, columns.stretches, a.local, dealt, columns.dealt)
        return a

    def transposed(self) -> "Dealt":
        return Dealt(self.worker, self.columns, self.rows, self.local.T)

    def diagonal_matrix(self, rows: Side, columns: Side, diagonal: np.ndarray) -> "Dealt":
        """A new one, of this dtype."""
        local = memory.empty((len(rows.mine), len(columns.mine)), self.local.dtype)
        local[...] = 0
        made = Dealt(self.worker, rows, columns, local)
        local[made.crossings] = diagonal[rows.mine[made.crossings[0]]]
        return made

    @cached_property
    def crossings(self) -> tuple[np.ndarray, ...]:
        """Where `local` has entries of the diagonal."""
        return tuple(_common(self.rows.mine, self.columns.mine))

    @cached_property
    def everyone(self) -> Group:
        return Group(self.worker, tuple(range(len(self.worker.mesh))))

    def collected(self, shape: tuple[int, ...], dtype: np.dtype) -> np.ndarray:
        """This worker's shard, in the layout that the matrix came in."""
        out, rows, columns = memory.empty(shape, dtype), self.rows, self.columns
        self._copy(self.local, rows.dealt, columns.dealt, out, rows.stretches, columns.stretches)
        return out

    def steps(self, length: int | None = None) -> list[tuple[int, int]]:
        """Where each block of the diagonal starts and stops."""
        length = self.height if length is None else length
        return [(k, min(k + self.block, length)) for k in range(0, length, self.block)]

    def panel(self, rows: slice, start: int, stop: int) -> np.ndarray:
        """Some of this worker's rows of one block of columns, from the worker that has them."""
        root, part = self.columns.owner(start), self.local[rows, self.columns.between(start, stop)]
        if root != self.columns.member:
            part = np.empty((len(part), stop - start), part.dtype)
        return self.columns.broadcast(part, root)

    def announce(self, data: np.ndarray, start: int) -> np.ndarray:
        """A few numbers, from the worker that has this place of the diagonal to all."""
        with self.worker.uncounted():
            if self.columns.owner(start) == self.columns.member:
                data = self.rows.broadcast(data, self.rows.owner(start))
            return self.columns.broadcast(data, self.columns.owner(start))

    def holds(self, start: int) -> bool:
        return all(side.owner(start) == side.member for side in (self.rows, self.columns))

    def is_wanted(self) -> bool:
        """Once it is cancelled, only the transfers must go on."""
        self.worker.cancellation_point()
        return not self.worker.is_cancelled()

    def stop_if_cancelled(self) -> None:
        """For work whose transfers alone would take long."""
        if self.everyone.all_reduce(np.array([not self.is_wanted()]), np.logical_or)[0]:
            raise Stopped

    def _copy(
        self,
        x: Local,
        rows: Indices,
        columns: Indices,
        out: np.ndarray,
        new_rows: Indices,
        new_columns: Indices,
    ) -> None:
        """A strip at a time: along the grid's rows, and then along its columns."""
        for strip in self._strips(max(map(len, rows))):
            spill.trim()
            own = slice(*strip.indices(x.shape[0])[:2])
            part = np.asarray(read(x, (own, slice(0, x.shape[1]))))
            if self.columns.size > 1:
                given, part = part, np.empty((len(part), out.shape[1]), x.dtype)
                self.columns.move(given, columns, part, new_columns, 1)
            self.rows.move(part, [held[strip] for held in rows], out, new_rows, 0)

    def _strips(self, length: int) -> Iterator[slice]:
        step = max(1, self.block // min(4, self.rows.size))
        return (slice(k, k + step) for k in range(0, length, step))


def most_dealt(dim: Dim, block: int) -> int:
    """The most of its indices that any worker is dealt."""
    return min(dim.size, -(-dim.size // (block * dim.parts)) * block)


def _common(a: np.ndarray, b: np.ndarray) -> Sequence[np.ndarray]:
    """Where the indices that both have lie in each."""
    if not (len(a) and len(b)):
        return a[:0], b[:0]
    return np.intersect1d(a, b, assume_unique=True, return_indices=True)[1:]


def _copy_lines(
    x: np.ndarray, old: np.ndarray, out: np.ndarray, new: np.ndarray, axis: int
) -> None:
    """Runs of neighbouring lines go as slices, unless they are too small to pay for a call."""
    x, out = (x.T, out.T) if axis else (x, out)
    (ends,) = np.nonzero((np.diff(old) != 1) | (np.diff(new) != 1))
    if len(old) * x.shape[1] < _RUN * (len(ends) + 1):
        out[new] = x[old]
        return
    for start, stop in itertools.pairwise([0, *(ends + 1).tolist(), len(old)]):
        for k in range(start, stop, _LINES):
            count = min(_LINES, stop - k)
            out[new[k] : new[k] + count] = x[old[k] : old[k] + count]
