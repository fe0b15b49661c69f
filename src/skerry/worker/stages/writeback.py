"""Delayed write-back: a result takes the memory of an input that later tiles have yet to read.

Each tile's share of the result, a *cell*, is computed into a slot of a ring. It is copied over the
input only after the last tile that reads or writes there. One cell is copied after each tile, which
needs no more slots than copying all that are due, and what is left is copied at the end.
"""

import heapq
import math
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np

from skerry.plan.kernel import Shape
from skerry.worker.stages.boxes import Span, Spans
from skerry.worker.stages.patches import Patch, dense_strides


class Read(NamedTuple):
    """Each tile reads the part of a patch's box that lies within its spans."""

    patch: Patch
    spans: Spans
    itemsize: int


class Delay:
    """For each tile, the `slot` that holds its cell, and which cell is copied after it.

    Each of the `parts` has slots of its own, and leaves to the end any cell that another part uses.
    """

    def __init__(
        self,
        grid: Shape,
        parts: Sequence[range],
        shape: Shape,
        itemsize: int,
        cells: Spans,
        reads: Iterable[Read],
    ) -> None:
        self._grid, self._cells, count = grid, cells, math.prod(grid)
        cell_of, first_use, last_use = _uses(grid, shape, itemsize, cells, reads)
        slot, self._copied, self.slots = np.zeros(count, np.int64), np.full(count, -1), 0
        self._left: list[int] = []
        slot_of: dict[int, int] = {}
        for part in parts:
            free: list[int] = []
            waiting: list[tuple[int, int]] = []  # when a cell is due, and the tile that wrote it
            for tile in part:
                if (cell := cell_of[tile]) >= 0 and cell not in slot_of:
                    slot_of[cell] = free.pop() if free else self.slots
                    self.slots = max(self.slots, slot_of[cell] + 1)
                    # A single number has no side that could be empty, so no tile can copy it.
                    is_local = cells and first_use[cell] >= part.start
                    heapq.heappush(waiting, (last_use[cell] if is_local else count, tile))
                slot[tile] = slot_of.get(cell, 0)
                if waiting and waiting[0][0] <= tile:
                    self._copied[tile] = writer = heapq.heappop(waiting)[1]
                    free.append(int(slot[writer]))
            self._left += [writer for _, writer in waiting]
        self.slot = slot.reshape(grid)

    def of_copied(self, column: np.ndarray) -> np.ndarray:
        """For each tile, what a column has for the tile whose cell it copies."""
        return np.broadcast_to(column, self._grid).ravel()[self._copied].reshape(self._grid)

    def copied_cells(self) -> Spans:
        is_due = self._copied.reshape(self._grid) >= 0
        return tuple(
            Span(self.of_copied(span.start), self.of_copied(span.stop) * is_due)
            for span in self._cells
        )

    def left(self) -> Iterator[tuple[int, tuple[tuple[int, int], ...]]]:
        """The tiles whose cells are copied at the end, and their boxes."""
        starts = by_tile(self._grid, [span.start for span in self._cells])
        stops = by_tile(self._grid, [span.stop for span in self._cells])
        for tile in self._left:
            yield tile, tuple(zip(starts[tile].tolist(), stops[tile].tolist()))


def _uses(
    grid: Shape, shape: Shape, itemsize: int, cells: Spans, reads: Iterable[Read]
) -> tuple[list[int], list[int], list[int]]:
    """The cell that each tile writes, or -1, and the first and the last tile to use each cell."""
    sides = np.array([max(1, span.longest) for span in cells], np.int64)
    firsts = by_tile(grid, [span.first for span in cells])
    writers = np.flatnonzero(by_tile(grid, [span.length for span in cells]).all(axis=1))
    uses = [(writers, firsts[writers], firsts[writers])]
    uses += [_elements_read(grid, shape, itemsize, read) for read in reads]
    rows = [np.column_stack([tiles, low // sides, high // sides + 1]) for tiles, low, high in uses]
    boxes = [
        (tile, tuple(map(slice, ends[: len(shape)], ends[len(shape) :])))
        for tile, *ends in sorted(set(map(tuple, np.concatenate(rows).tolist())))
    ]
    counts = tuple(-(-n // side) for n, side in zip(shape, sides.tolist()))
    first_use, last_use = np.zeros(counts, int), np.zeros(counts, int)
    for (late, box), (early, other) in zip(boxes, reversed(boxes)):
        last_use[box], first_use[other] = late, early
    cell_of = np.full(math.prod(grid), -1)
    cell_of[writers] = firsts[writers] // sides @ np.array(dense_strides(counts, 1), int)
    return cell_of.tolist(), first_use.ravel().tolist(), last_use.ravel().tolist()


def _elements_read(
    grid: Shape, shape: Shape, itemsize: int, read: Read
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """The tiles that make a read, and the first and last corner of a box that holds it.

    This goes by addresses, so that both ends of a roll do not count as everything between them.
    """
    (box, _, offset, strides), spans, width = read
    starts = by_tile(grid, [np.maximum(span.start, a) for span, (a, _) in zip(spans, box)])
    stops = by_tile(grid, [np.minimum(span.stop, b) for span, (_, b) in zip(spans, box)])
    tiles = np.flatnonzero((starts < stops).all(axis=1))
    starts, moves, steps = starts[tiles], (stops - starts - 1)[tiles], np.array(strides, np.int64)
    # An element's bytes count as one more dimension.
    lengths, units = np.array([*shape, itemsize]), np.array([*dense_strides(shape, itemsize), 1])

    def index(address: np.ndarray) -> np.ndarray:
        return address[:, None] // units % lengths

    corner, digits = index(offset + starts @ steps), index(abs(steps))
    low = corner - moves @ (digits * (steps < 0)[:, None])
    high = corner + moves @ (digits * (steps > 0)[:, None])
    high[:, -1] += width - 1
    # A read that runs over the end of a row, as a reshape's may, takes whole rows.
    wraps = ((low < 0) | (high >= lengths)).any(axis=1, keepdims=True)
    first, last = index(low @ units), index(high @ units)
    differs = np.cumsum(first != last, axis=1) - (first != last) > 0
    low = np.where(wraps, np.where(differs, 0, first), low)
    high = np.where(wraps, np.where(differs, lengths - 1, last), high)
    return tiles, low[:, :-1], high[:, :-1]


def by_tile(grid: Shape, columns: list[np.ndarray]) -> np.ndarray:
    table = np.empty((*grid, len(columns)), np.int64)
    for k, column in enumerate(columns):
        table[..., k] = column
    return table.reshape(math.prod(grid), len(columns))
