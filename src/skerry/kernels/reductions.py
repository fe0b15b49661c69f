"""Reductions and scans, in an order that depends on the shard's shape alone."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from skerry.kernels import memory
from skerry.kernels.base import Kernel, Wanted
from skerry.kernels.lazy import Local, read, read_contiguous, stored
from skerry.kernels.tiles import Box, tiles
from skerry.layout import MONOIDS


@dataclass(frozen=True)
class Reduce(Kernel):
    """Reduces each tile, then combines the tiles in order. An empty shard gives the identity."""

    monoid: str
    axes: tuple[int, ...]

    def __call__(self, shards: list[Local], wanted: Sequence[Wanted]) -> Sequence[Local]:
        (x,), ((shape, dtype),) = shards, wanted
        combine, identity, _ = MONOIDS[self.monoid]
        out = memory.empty([1 if d in self.axes else n for d, n in enumerate(x.shape)], dtype)
        if 0 in x.shape:
            out[...] = identity(dtype) if combine.identity is None else combine.identity
        for box in tiles(x.shape):
            tile = read_contiguous(x, box)
            into = read(out, _collapse(box, self.axes))
            if not any(box[d].start for d in self.axes):
                combine.reduce(tile, self.axes, dtype, into, keepdims=True)
            elif tile.shape == into.shape:
                combine(into, tile, out=into, dtype=dtype, casting="unsafe")
            else:
                combine(into, combine.reduce(tile, self.axes, dtype, keepdims=True), out=into)
        return [out.reshape(shape)]


@dataclass(frozen=True)
class Scan(Kernel):
    """A running reduction along `axis`. A second operand is the total of all earlier shards."""

    monoid: str
    axis: int

    def __call__(self, shards: list[Local], wanted: Sequence[Wanted]) -> Sequence[Local]:
        combine, axis = MONOIDS[self.monoid].combine, self.axis
        out = memory.reused(shards, 0, *wanted[0])
        out = memory.empty(*wanted[0]) if out is None else out
        carry = stored(shards[1]) if len(shards) > 1 else np.empty(0)
        for box in tiles(out.shape):
            tile = out[box]
            tile[...] = read(shards[0], box)
            first = tile[(slice(None),) * axis + (slice(0, 1),)]
            if start := box[axis].start:
                before = out[(*box[:axis], slice(start - 1, start), *box[axis + 1 :])]
                combine(before, first, out=first)
            elif carry.size:
                combine(carry[_collapse(box, (axis,))], first, out=first)
            if tile.shape[axis] > 1:
                combine.accumulate(tile, axis, out.dtype, tile)
        return [out]


def _collapse(box: Box, axes: tuple[int, ...]) -> Box:
    return tuple([slice(0, 1) if d in axes else side for d, side in enumerate(box)])
