"""The frame that places a tile, and the call of a kernel that cannot be compiled."""

import math
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

from skerry.plan.kernel import Shape
from skerry.worker.stages.boxes import Spans
from skerry.worker.stages.patches import Patch
from skerry.worker.stages.writeback import Read, by_tile


class Frames:
    """For each tile, a row of numbers. Columns are added as arrays over the grid of tiles."""

    def __init__(self, grid: Shape, columns: Sequence[Any] = (0,)) -> None:
        self.grid, self.columns = grid, list(columns)
        self._boxes: dict[Spans, int] = {}

    def add(self, *columns: Any) -> int:
        """Returns the number of the first."""
        self.columns += columns
        return len(self.columns) - len(columns)

    def box(self, spans: Spans) -> int:
        """The first of the columns that have each span's start and stop."""
        if spans not in self._boxes:
            ends = (end for span in spans for end in (span.first, span.first + span.length))
            self._boxes[spans] = self.add(*ends)
        return self._boxes[spans]

    def rows(self, start: int, stop: int) -> np.ndarray:
        if stop - start == math.prod(self.grid):
            return by_tile(self.grid, self.columns)
        index = np.unravel_index(np.arange(start, stop), self.grid)
        table = np.empty((stop - start, len(self.columns)), np.int64)
        for k, column in enumerate(self.columns):
            lengths = np.shape(column)
            table[:, k] = np.asarray(column)[
                tuple(i if n > 1 else 0 for i, n in zip(index, lengths))
            ]
        return table


class Operand(NamedTuple):
    """How a kernel's block is found: its offset and then its shape are in the frame at `column`."""

    patch: Patch
    dtype: np.dtype
    column: int
    spans: Spans

    def array(self, row: Sequence[int], memory: Sequence[np.ndarray]) -> np.ndarray:
        (_, (number, shift), _, strides), dtype, k, _ = self
        shape = row[k + 1 : k + 1 + len(strides)]
        if 0 in shape:
            return np.empty(shape, dtype)
        return np.ndarray(shape, dtype, memory[number], row[k] + row[shift], strides)


class KernelCall(NamedTuple):
    member: int
    bounds: slice  # of the frame. The column before is 0 if the tile has nothing for this call
    operands: list[Operand]
    result: Operand

    @property
    def reads(self) -> list[Read]:
        return [Read(x.patch, x.spans, x.dtype.itemsize) for x in self.operands]

    @property
    def writes(self) -> list[Patch]:
        return [self.result.patch]


def operand(frames: Frames, patch: Patch, dtype: np.dtype, spans: Spans) -> Operand:
    offset = patch.offset + sum(span.first * step for span, step in zip(spans, patch.strides))
    return Operand(patch, dtype, frames.add(offset, *(span.length for span in spans)), spans)


def has_elements(spans: Spans) -> Any:
    return math.prod(span.length > 0 for span in spans)
