"""What a tile is made of: calls of loops and kernels, and the frame that places them."""

import itertools
import math
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

from skerry.plan.kernel import Shape
from skerry.worker.loops.fused import FusedLoop
from skerry.worker.loops.ir import COMPILED, Line, interpret
from skerry.worker.stages.boxes import Spans
from skerry.worker.stages.patches import Patch
from skerry.worker.stages.writeback import Read

MOST_REGIONS = 256
_SHORT_ROW = 4  # elements. With fewer, it is quicker to gather along another dimension


class Frames:
    """For each tile, a row of numbers. Columns are added as arrays over the grid of tiles."""

    def __init__(self, grid: Shape) -> None:
        self._grid = grid or (1,)
        self.columns: list[Any] = [0]

    def add(self, *columns: Any) -> int:
        """Returns the number of the first."""
        self.columns += columns
        return len(self.columns) - len(columns)

    def rows(self, start: int, stop: int) -> np.ndarray:
        index = np.unravel_index(np.arange(start, stop), self._grid)
        found = np.empty((stop - start, len(self.columns)), np.int64)
        for k, column in enumerate(self.columns):
            if np.size(column) == 1:
                found[:, k] = np.ravel(column)[0]
            else:
                found[:, k] = column[tuple(i if n > 1 else 0 for i, n in zip(index, column.shape))]
        return found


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


def count_regions(leaves: Sequence[Sequence[Patch]]) -> int:
    return math.prod(len(edges) - 1 for edges in _edges([p for own in leaves for p in own]))


Region = tuple[tuple[tuple[int, int], ...], list[Patch]]  # its box, and each operand's patch there


def regions_of(operands: Sequence[Sequence[Patch]]) -> list[Region]:
    """The largest comes first, so that it is the one to bring the data into the cache."""
    edges = _edges([patch for own in operands for patch in own])
    holders = np.zeros((len(operands), *(len(own) - 1 for own in edges)), int)
    for k, own in enumerate(operands):
        for number, patch in enumerate(own[1:], 1):
            cells = (slice(*map(ends.index, side)) for ends, side in zip(edges, patch.box))
            holders[k, ...][tuple(cells)] = number
    boxes = itertools.product(*map(itertools.pairwise, edges))
    found = [
        (box, [own[number] for own, number in zip(operands, numbers)])
        for box, numbers in zip(boxes, holders.reshape(len(operands), -1).T.tolist())
    ]
    return sorted(found, key=lambda region: -math.prod(b - a for a, b in region[0]))


class LoopCall:
    """A fused expression over some regions. `worker.loops.fused` describes its table."""

    def __init__(
        self,
        frames: Frames,
        lines: tuple[Line, ...],
        results: tuple[int, ...],
        regions: list[Region],
        shape: Shape,
        spans: Spans,
        is_disjoint: bool = True,  # or else later regions are written over earlier ones
    ) -> None:
        self._lines, self._results, self._regions = lines, results, regions
        self.is_disjoint = is_disjoint
        leaves = [line.dtype for line in lines if line.name == "leaf"]
        self._dtypes = list(map(np.dtype, (*leaves, *(lines[k].dtype for k in results))))
        self.reads = {
            Read(patch, spans, dtype.itemsize)
            for _, own in regions
            for patch, dtype in zip(own[: len(leaves)], self._dtypes)
        }
        self.writes = regions[0][1][len(leaves) :]
        self._box = frames.add(*(end for span in spans for end in (span.first, span.length)))

        dims = self._nest(shape, spans)
        bounds: list[Any] = []
        for d, _, inner in dims:
            bounds += spans[d].first * inner, (spans[d].first + spans[d].length) * inner
        bounds = bounds or [0, 1]
        bounds[1] = bounds[1] * has_elements(spans)
        walks = "".join(self._walk(k, dims[-1] if dims else None) for k in range(len(self._dtypes)))
        self.request = FusedLoop(lines, results, walks, len(bounds) // 2)
        self.compiles = all(dtype.char in COMPILED for dtype in self._dtypes)
        table = [len(regions), frames.add(*bounds)]
        for box, own in regions:
            ends = [end * inner for d, _, inner in dims for end in box[d]] or [0, 1]
            table += ends
            for (_, block, offset, strides), walk, dtype in zip(own, walks, self._dtypes):
                steps = [strides[last] for _, last, _ in dims] or [0]
                # In a region one element wide, the stride may differ from the one that is compiled.
                compiled = {"u": dtype.itemsize, "g": steps[-1]}.get(walk, 0)
                table += *block, offset + (steps[-1] - compiled) * ends[-2], *steps
        self.table = np.array(table, np.int64).tobytes()

    def through_numpy(self, row: Sequence[int], memory: Sequence[np.ndarray]) -> None:
        for box, own in self._regions:
            tile = zip(row[self._box :: 2], row[self._box + 1 :: 2], box)
            sides = [(max(first, a), min(first + n, b)) for first, n, (a, b) in tile]
            shape = [b - a for a, b in sides]
            if min(shape, default=1) > 0:
                arrays = []
                for (_, (number, shift), offset, strides), dtype in zip(own, self._dtypes):
                    offset += row[shift] + sum([a * s for (a, _), s in zip(sides, strides)])
                    lengths = [n if step else 1 for n, step in zip(shape, strides)]
                    arrays.append(np.ndarray(lengths, dtype, memory[number], offset, strides))
                found = interpret(self._lines, arrays, self._results)
                if len(found) > 1:  # one may be a leaf, which another is about to be written over
                    found = [x if x.base is None else x.copy() for x in found]
                for out, result in zip(arrays[-len(found) :], found):
                    out[...] = result

    def _nest(self, shape: Shape, spans: Spans) -> list[tuple[int, int, int]]:
        """Each loop's outermost and innermost dimension, and the elements within the first."""
        patches = {patch for _, own in self._regions for patch in own}
        dims: list[tuple[int, int, int]] = []
        for d in reversed([d for d, n in enumerate(shape) if n > 1]):
            if dims:
                outer, last, inner = dims[0]
                inner *= shape[outer]
                if (
                    (spans[outer].length == shape[outer]).all()
                    and all(box[outer] == (0, shape[outer]) for box, _ in self._regions)
                    and all(p.strides[d] == p.strides[last] * inner for p in patches)
                ):
                    dims[0] = d, last, inner
                    continue
            dims.insert(0, (d, d, 1))

        def length(dim: tuple[int, int, int]) -> int:
            d, _, inner = dim
            widest = max(box[d][1] - box[d][0] for box, _ in self._regions)
            return min(min(widest, spans[d].longest) * inner, _SHORT_ROW)

        if dims:
            dims.append(dims.pop(dims.index(max(reversed(dims), key=length))))
        return dims

    def _walk(self, k: int, row: tuple[int, int, int] | None) -> str:
        is_result = k >= len(self._dtypes) - len(self._results)
        if not is_result and not any(any(own[k].strides) for _, own in self._regions):
            return "c"
        if row is None:
            return "u"
        d, last, inner = row
        long = (own for box, own in self._regions if (box[d][1] - box[d][0]) * inner > 1)
        steps = {own[k].strides[last] for own in long}
        if steps <= {self._dtypes[k].itemsize}:
            return "u"
        return "z" if steps == {0} and not is_result else "g"


def _edges(patches: Sequence[Patch]) -> list[list[int]]:
    boxes = {patch.box for patch in patches}
    return [sorted({end for side in sides for end in side}) for sides in zip(*boxes)]
