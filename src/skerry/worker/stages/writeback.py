"""Delayed write-back: a result takes the memory of an input that later tiles have yet to read.

Each tile's share of the result, a *cell*, is computed into a slot of a ring. It is copied over the
input only after the last tile that reads or writes there. One cell is copied after each tile, which
needs no more slots than copying all that are due, and what is left is copied at the end.
"""

import heapq
import math
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from skerry.plan.kernel import Shape
from skerry.worker.stages.boxes import Spans
from skerry.worker.stages.patches import Patch, dense_strides


class Read(NamedTuple):
    """Each tile reads the part of a patch's box that lies within its spans."""

    patch: Patch
    spans: Spans
    itemsize: int


class Delay(NamedTuple):
    """The arrays have an entry for each tile, in the order in which the tiles run."""

    slots: int
    slot: np.ndarray  # that holds the tile's own cell
    copied: np.ndarray  # a tile whose cell is copied after this one, or -1
    left: list[int]  # the tiles whose cells are copied at the end


def at_once(grid: Shape) -> Delay:
    """For tiles that each have a cell of their own, and read no other."""
    count = math.prod(grid)
    return Delay(1, np.zeros(count, np.int64), np.arange(count), [])


def delay(grid: Shape, shape: Shape, itemsize: int, cells: Spans, reads: Iterable[Read]) -> Delay:
    count, sides = math.prod(grid), np.array([max(1, span.longest) for span in cells], np.int64)
    last_use = np.full([-(-n // side) for n, side in zip(shape, sides)], -1)
    firsts = _by_tile(grid, [span.first for span in cells])
    writers = np.flatnonzero(_by_tile(grid, [span.length for span in cells]).all(axis=1))
    uses = [(writers, firsts[writers], firsts[writers])]
    uses += [_elements_read(grid, shape, itemsize, read) for read in reads]
    rows = [np.column_stack([tiles, low // sides, high // sides + 1]) for tiles, low, high in uses]
    for tile, *ends in np.unique(np.concatenate(rows), axis=0).tolist():
        last_use[tuple(map(slice, ends[: len(shape)], ends[len(shape) :]))] = tile

    cell_of = np.full(count, -1)
    cell_of[writers] = firsts[writers] // sides @ np.array(dense_strides(last_use.shape, 1), int)
    slot, copied, due = np.zeros(count, np.int64), np.full(count, -1), last_use.ravel().tolist()
    slot_of: dict[int, int] = {}
    free: list[int] = []
    waiting: list[tuple[int, int]] = []  # when a cell is due, and the first tile to write it
    for tile, cell in enumerate(cell_of.tolist()):
        if cell >= 0 and cell not in slot_of:
            slot_of[cell] = free.pop() if free else len(waiting)
            heapq.heappush(waiting, (due[cell], tile))
        slot[tile] = slot_of.get(cell, 0)
        if waiting and waiting[0][0] <= tile:
            copied[tile] = writer = heapq.heappop(waiting)[1]
            free.append(slot[writer])
    return Delay(int(slot.max()) + 1, slot, copied, [writer for _, writer in waiting])


def _elements_read(
    grid: Shape, shape: Shape, itemsize: int, read: Read
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """The tiles that make a read, and the first and last corner of a box that holds it.

    This goes by addresses, so that both ends of a roll do not count as everything between them.
    """
    (box, _, offset, strides), spans, width = read
    starts = _by_tile(grid, [np.maximum(span.start, a) for span, (a, _) in zip(spans, box)])
    stops = _by_tile(grid, [np.minimum(span.stop, b) for span, (_, b) in zip(spans, box)])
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


def _by_tile(grid: Shape, columns: list[np.ndarray]) -> np.ndarray:
    table = np.empty((*grid, len(columns)), np.int64)
    for k, column in enumerate(columns):
        table[..., k] = column
    return table.reshape(math.prod(grid), len(columns))
