"""Reductions, in an order that depends on the shard's shape alone."""

import itertools
import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from skerry.layout import MONOIDS
from skerry.layout.tiles import Box, inside, sides
from skerry.plan.kernel import Kernel, Wanted
from skerry.plan.operation import Operands, Operation, rule
from skerry.plan.policy import Policy
from skerry.worker import memory
from skerry.worker.lazy import Lazy, Local, read_contiguous

_SHORT, _FEW_ROWS = 12, 64


@rule
def reduction(
    operands: Operands,
    policy: Policy,
    monoid: str,
    axes: tuple[int, ...],
    keepdims: bool,
    dtype: np.dtype,
) -> Operation:
    """sum, prod, min, max, any and all; mean, var, std, argmin and argmax are built on them."""
    ((x, _),) = operands
    labels = tuple(range(len(x.shape)))
    output = tuple(None if d in axes else d for d in labels if keepdims or d not in axes)
    result = Wanted(tuple(1 if d is None else x.shape[d] for d in output), dtype)
    return Operation(monoid, (labels,), (output,), (result,), Reduce(monoid, axes), monoid)


@dataclass(frozen=True)
class Reduce(Kernel):
    """Reduces each tile, then combines the tiles in order. An empty shard gives the identity."""

    monoid: str
    axes: tuple[int, ...]
    neutral: bool = False  # start from -0.0, as a scan's totals must, and not from `np.sum`'s 0.0
    in_order = reduces = True

    def __call__(self, shards: list[Local], wanted: Sequence[Wanted]) -> Sequence[Local]:
        reduction = Reduction(self, shards[0], wanted[0])
        sweep([reduction])
        return [reduction.result]


class Reduction:
    """One under way. Each element of the result must be given its tiles in C order."""

    def __init__(self, kernel: Reduce, x: Local, wanted: Wanted) -> None:
        self.x, self.axes = x, kernel.axes
        self._combine, identity, _ = MONOIDS[kernel.monoid]
        shape = [1 if d in self.axes else n for d, n in enumerate(x.shape)]
        self._out = memory.empty(shape, wanted.dtype)
        self.result = self._out.reshape(wanted.shape)
        signed = kernel.neutral and kernel.monoid == "sum" and wanted.dtype.kind in "fc"
        self._start = {"initial": identity(wanted.dtype)} if signed else {}
        if 0 in x.shape:
            empty = self._start.get("initial", self._combine.identity)
            self._out[...] = identity(wanted.dtype) if empty is None else empty

    def add(self, box: Box) -> None:
        into = inside(self._out, collapsed(box, self.axes))
        tile = read_contiguous(self.x, box)
        part = _reduced(self._combine, tile, self.axes, into.dtype, **self._start)
        if any(box[d].start for d in self.axes):
            self._combine(into, part, out=into, dtype=into.dtype, casting="unsafe")
        else:
            into[...] = part


def sweep(reductions: Sequence[Reduction]) -> None:
    """Finish reductions of shards of one shape together, so that each tile is fetched once."""
    shape = reductions[0].x.shape
    cuts, dims = sides(shape), range(len(shape))

    def suits_all(order: list[int]) -> bool:
        met = ([d for d in order if d in own.axes and len(cuts[d]) > 1] for own in reductions)
        return all(own == sorted(own) for own in met)

    # With the reduced dimensions innermost, each part of a result stays in cache until it is done.
    largest_first = sorted(reductions, key=lambda own: -own.result.size)
    orders = [sorted(dims, key=own.axes.__contains__) for own in largest_first]
    flows = any(isinstance(own.x, Lazy) and own.x.flows for own in reductions)
    order = next(filter(suits_all, () if flows else orders), list(dims))
    back = [order.index(d) for d in dims]
    for turned in itertools.product(*[cuts[d] for d in order]) if 0 not in shape else ():
        box = tuple([turned[k] for k in back])
        for reduction in reductions:
            reduction.add(box)


def _reduced(
    combine: np.ufunc, tile: np.ndarray, axes: tuple[int, ...], dtype: np.dtype, **start: Any
) -> Any:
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
        return _reduced(combine, total, rest, dtype, **start)
    if 1 < inner <= _SHORT and count >= 4 * _FEW_ROWS:
        head, tail = np.split(tile, [count - count % _FEW_ROWS], d)
        head = head.reshape(*tile.shape[:d], -1, _FEW_ROWS, *tile.shape[d + 1 :])
        tile = np.concatenate(
            [combine.reduce(head, d, dtype, **start), tail], d, dtype=dtype, casting="unsafe"
        )
    return combine.reduce(tile, axes, dtype, keepdims=True, **start)


def collapsed(box: Box, axes: tuple[int, ...]) -> Box:
    return tuple([slice(0, 1) if d in axes else side for d, side in enumerate(box)])
