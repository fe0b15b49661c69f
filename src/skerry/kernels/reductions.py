"""Reductions and scans, in an order that depends on the shard's shape alone."""

import itertools
import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from skerry.kernels import memory
from skerry.kernels.base import Kernel, Wanted
from skerry.kernels.lazy import Lazy, Local, read, read_contiguous, stored
from skerry.kernels.tiles import Box, sides, tiles
from skerry.layout import MONOIDS

_SHORT, _FEW_ROWS = 12, 64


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
        schedule = _in_c_order if isinstance(x, Lazy) and x.flows else _schedule
        for place, boxes in schedule(x.shape, self.axes):
            into = read(out, place)
            for box in boxes:
                part = _reduced(combine, read_contiguous(x, box), self.axes, dtype)
                if any(box[d].start for d in self.axes):
                    combine(into, part, out=into, dtype=dtype, casting="unsafe")
                else:
                    into[...] = part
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


def _schedule(shape: tuple[int, ...], axes: tuple[int, ...]) -> Iterator[tuple[Box, Iterator[Box]]]:
    """Each part of the result with all of its tiles, so that it stays in cache until it is done."""
    cuts = sides(shape)
    kept = [[slice(0, 1)] if d in axes else own for d, own in enumerate(cuts)]
    for place in itertools.product(*kept) if math.prod(shape) else ():
        yield (
            place,
            itertools.product(*[cuts[d] if d in axes else [s] for d, s in enumerate(place)]),
        )


def _in_c_order(shape: tuple[int, ...], axes: tuple[int, ...]) -> Iterator[tuple[Box, list[Box]]]:
    """For a stream. Each part of the result still gets its tiles in the same order."""
    return ((_collapse(box, axes), [box]) for box in tiles(shape))


def _reduced(combine: np.ufunc, tile: np.ndarray, axes: tuple[int, ...], dtype: np.dtype) -> Any:
    """One tile's share. NumPy pays for each row, so short rows are taken many at a time."""
    axes = tuple([d for d in axes if tile.shape[d] > 1])
    if not axes:
        return tile
    d = axes[-1]
    count, inner = tile.shape[d], math.prod(tile.shape[d + 1 :])
    rest = tuple([e for e in axes if e != d])
    joined = d - 1 in rest or math.prod(tile.shape[:d]) == 1  # NumPy takes such axes as one
    if tile.size >= _FEW_ROWS * _SHORT and count * inner <= _SHORT and not joined:
        terms = np.split(tile, count, d)
        total = combine(terms[0], terms[1], dtype=dtype, casting="unsafe")
        for term in terms[2:]:
            combine(total, term, out=total, dtype=dtype, casting="unsafe")
        return _reduced(combine, total, rest, dtype)
    if 1 < inner <= _SHORT and count >= 4 * _FEW_ROWS:
        head, tail = np.split(tile, [count - count % _FEW_ROWS], d)
        head = head.reshape(*tile.shape[:d], -1, _FEW_ROWS, *tile.shape[d + 1 :])
        tile = np.concatenate(
            [combine.reduce(head, d, dtype), tail], d, dtype=dtype, casting="unsafe"
        )
    return combine.reduce(tile, axes, dtype, keepdims=True)


def _collapse(box: Box, axes: tuple[int, ...]) -> Box:
    return tuple([slice(0, 1) if d in axes else side for d, side in enumerate(box)])
