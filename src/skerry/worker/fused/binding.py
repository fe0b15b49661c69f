"""The table from which a compiled loop finds its leaves. `assembly` describes its form.

The shard is cut into *regions*, in each of which every leaf is one strided array, so a halo is
read where it lies. A leaf that must itself be worked out is given to the loop a tile at a time.
"""

import array
import itertools
import math
import struct
from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from skerry.layout.tiles import Box, narrow, whole
from skerry.worker.fused import loops
from skerry.worker.fused.listing import Line
from skerry.worker.lazy import Lazy, Local, Patchwork, read
from skerry.worker.memory import address

_SHORT_ROW = 128  # shorter rows are joined up, where the leaves allow
_MOST_REGIONS = 256

_Span = tuple[tuple[int, int], ...]  # a box that can be hashed


class _Patch(NamedTuple):
    span: _Span
    strides: tuple[int, ...]  # 0 along every dimension of length 1
    itemsize: int


class _Geometry(NamedTuple):
    """All of a binding that does not depend on addresses."""

    row: int  # the dimensions from this one on count as one, the row
    walks: str
    across: int | None  # a dimension along which some transposed leaf is contiguous
    table: np.ndarray  # with offsets for addresses
    owners: np.ndarray  # for each region and leaf, the number of the patch that holds it


class Binding:
    def __init__(
        self, lines: tuple[Line, ...], leaves: list[Local], shape: tuple[int, ...], join_rows: bool
    ) -> None:
        found = [_patches(leaf, shape) for leaf in leaves]
        edges = [{box[d].start for own in found for box, _ in own} for d in range(len(shape))]
        if math.prod(map(len, edges)) > _MOST_REGIONS:
            found = [own if len(own) == 1 else [] for own in found]
        self.by_tile = [(k, leaf) for k, leaf in enumerate(leaves) if not found[k]]
        described = tuple(
            tuple([_describe(box, data) for box, data in own]) or _stand_in(leaf, shape)
            for own, leaf in zip(found, leaves, strict=True)
        )
        self._row, walks, self.across, table, owners = _geometry(shape, described, join_rows)
        walks = "".join([w if leaf.shape else "c" for w, leaf in zip(walks, leaves, strict=True)])
        self._wanted = loops.Request(lines, walks, self._row + 1)
        self._loop: loops.Loop | None = None

        self._found = found  # the table holds their addresses
        addresses = [at for own in found for at in [address(data) for _, data in own] or [0]]
        self._table = table.copy()
        self._entries = self._table[:, 2 * self._row + 2 :].reshape(len(table), len(leaves), -1)
        self._entries[:, :, 0] += np.frombuffer(array.array("q", addresses), np.int64)[owners]
        self._table_address = address(self._table)
        self._inner = shape[self._row + 1 :]
        self._inner_size = math.prod(self._inner)
        self._pack = struct.Struct(f"{3 * self._row + 5}q").pack

    def suits(self, shape: tuple[int, ...]) -> bool:
        """Whether a box of this shape has whole rows, where rows have been joined."""
        return shape[self._row + 1 :] == self._inner

    def loop(self) -> loops.Loop | None:
        self._loop = self._loop or loops.find(self._wanted)
        return self._loop

    def run(self, loop: loops.Loop, box: Box, out: np.ndarray) -> None:
        row, kept = self._row, []
        bounds = [end for side in box[: row + 1] for end in (side.start, side.stop)]
        bounds[-2:] = bounds[-2] * self._inner_size, bounds[-1] * self._inner_size
        for k, leaf in self.by_tile:
            kept.append(tile := np.ascontiguousarray(read(leaf, narrow(box, leaf.shape))))
            step = tile.itemsize if self._wanted.walks[k] == "u" else 0
            self._entries[:, k] = _entry(
                address(tile), bounds, _strides(tile, len(box))[:row], step
            )
        target = _entry(address(out), bounds, out.strides[:row], out.itemsize)
        loop(self._pack(len(self._table), *bounds, *target), self._table_address)


def _entry(start: int, bounds: Sequence[int], outer: Sequence[int], step: int) -> list[int]:
    steps = [*outer, step]
    return [start - sum(map(int.__mul__, bounds[::2], steps)), *steps]


def _patches(leaf: Local, shape: tuple[int, ...]) -> Sequence[tuple[Box, np.ndarray]]:
    if isinstance(leaf, Patchwork) and leaf.shape == shape:
        return leaf.patches
    return [] if isinstance(leaf, Lazy) else [(whole(shape), leaf)]


def _strides(data: np.ndarray, ndim: int) -> tuple[int, ...]:
    own = [0 if n == 1 else step for n, step in zip(data.shape, data.strides)]
    return (0,) * (ndim - len(own)) + tuple(own)


def _describe(box: Box, data: np.ndarray) -> _Patch:
    span = tuple([(side.start, side.stop) for side in box])
    return _Patch(span, _strides(data, len(box)), data.itemsize)


def _stand_in(leaf: Local, shape: tuple[int, ...]) -> tuple[_Patch]:
    """A leaf that comes by the tile is laid out as if it were stored."""
    itemsize, own = leaf.dtype.itemsize, (1,) * (len(shape) - len(leaf.shape)) + leaf.shape
    strides = tuple(itemsize * math.prod(own[d + 1 :]) * (n > 1) for d, n in enumerate(own))
    return (_Patch(tuple((0, n) for n in shape), strides, itemsize),)


@lru_cache(maxsize=512)
def _geometry(
    shape: tuple[int, ...], leaves: tuple[tuple[_Patch, ...], ...], join_rows: bool
) -> _Geometry:
    patches = [patch for own in leaves for patch in own]
    edges = [sorted({end for patch in patches for end in patch.span[d]}) for d in range(len(shape))]
    row = last = max(d for d, n in enumerate(shape) if n > 1)
    while join_rows and row and (length := math.prod(shape[row:])) < _SHORT_ROW:
        lined_up = all(p.strides[row - 1] == p.strides[last] * length for p in patches)
        if len(edges[row]) > 2 or not (lined_up or shape[row - 1] == 1):
            break
        row -= 1

    def bounds(span: _Span) -> list[int]:
        inner = math.prod(shape[row + 1 :])
        return [*itertools.chain(*span[:row]), *(end * inner for end in span[row])]

    walks, across, entries = "", None, []
    for own in leaves:
        steps = {p.strides[last] for p in own if p.span[last][1] - p.span[last][0] > 1}
        walk = "u" if steps <= {own[0].itemsize} else "z" if steps == {0} else "g"
        for span, strides, itemsize in own:
            step = {"u": itemsize, "z": 0, "g": strides[last]}[walk]
            entries.append(_entry(0, bounds(span), strides[:row], step))
            if walk == "g" and row == len(shape) - 1 and itemsize in strides[:row]:
                across = strides.index(itemsize)
        walks += walk

    cells = list(itertools.product(*map(itertools.pairwise, edges)))
    firsts = list(itertools.accumulate(map(len, leaves), initial=0))
    owners = [[first + _holder(own, cell) for first, own in zip(firsts, leaves)] for cell in cells]
    table = [
        [*bounds(cell), *itertools.chain(*(entries[k] for k in own))]
        for cell, own in zip(cells, owners, strict=True)
    ]
    return _Geometry(row, walks, across, np.array(table, np.int64), np.array(owners))


def _holder(patches: Sequence[_Patch], cell: _Span) -> int:
    holds = (all(a <= c < b for (a, b), (c, _) in zip(p.span, cell)) for p in patches)
    return next(k for k, found in enumerate(holds) if found)
