"""Reductions. No result depends on how its shard is tiled, or on the other dimensions.

Floats are summed and multiplied one axis at a time, the last first, in the order of
`worker.loops.trees`. Any order gives the other monoids the same bits.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from skerry.layout import MONOIDS
from skerry.layout.tiles import Box, inside, tiles
from skerry.ops.filling import Filling
from skerry.plan import Operands, Operation, Policy, rule
from skerry.plan.kernel import Footprint, Shape, ShapeDtype, TileFunction
from skerry.worker.lazy import Local, read
from skerry.worker.loops import trees
from skerry.worker.spill import spill

Bounds = Sequence[int]  # a start and a stop for each of some dimensions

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
    result = ShapeDtype(tuple(1 if d is None else x.shape[d] for d in output), dtype)
    return Operation(monoid, (labels,), (output,), (result,), Reduce(monoid, axes), monoid)


@dataclass(frozen=True)
class Reduce(Filling):
    """An empty shard gives the identity."""

    monoid: str
    axes: tuple[int, ...]
    neutral: bool = False  # start from -0.0, as a scan's totals must, and not from `np.sum`'s 0.0
    in_order = reduces = True
    costly = may_raise = False

    def footprint(self, operands: Sequence[Shape], result: Shape) -> Footprint:
        labels = tuple(range(len(operands[0])))
        keepdims = len(result) == len(labels)
        output = (None if d in self.axes else d for d in labels if keepdims or d not in self.axes)
        return Footprint((labels,), tuple(output))

    def totals_held(self, stretches: int, terms: int, dtype: np.dtype) -> int:
        return (stretches.bit_length() - 1) * self._is_ordered(dtype)

    def _is_ordered(self, dtype: np.dtype) -> bool:
        return self.monoid in ("sum", "prod") and dtype.kind in "fc"

    def fill(self, operands: list[Local], out: np.ndarray) -> None:
        (x,), axes = operands, sorted(self.axes)
        if 0 in x.shape:
            monoid = MONOIDS[self.monoid]
            value = monoid.identity(out.dtype) if self.neutral else monoid.of_nothing(out.dtype)
            for part in spill.parts(out):
                out[part] = value
            return
        add = self.tiled([x.shape], ShapeDtype(out.shape, out.dtype))
        kept = out.reshape([1 if d in axes else n for d, n in enumerate(x.shape)])
        for box in tiles(x.shape):
            place = collapsed(box, self.axes)
            sides = (*place, *(box[d] for d in axes))
            bounds = [end for side in sides for end in (side.start, side.stop)]
            add(bounds, [read(x, box)], inside(kept, place))

    def tiled(self, shapes: Sequence[Shape], wanted: ShapeDtype) -> TileFunction:
        if 0 in shapes[0]:
            return lambda _, __, out: self.fill([np.empty(shapes[0])], out)
        reduction = _Pairwise if self._is_ordered(wanted.dtype) else _AnyOrder
        return reduction(self, shapes[0], wanted.dtype)


@dataclass(frozen=True)
class Combine(Filling):
    """Joins the totals of two branches of a reduction, as that would have."""

    monoid: str
    costly = may_raise = False

    def footprint(self, operands: Sequence[Shape], result: Shape) -> Footprint:
        labels = tuple(range(len(result)))
        return Footprint((labels, labels), labels)

    def fill(self, operands: list[Local], out: np.ndarray) -> None:
        for box in tiles(out.shape):
            pair = np.stack([read(x, box) for x in operands])
            Reduce(self.monoid, (0,)).fill([pair], total := np.empty_like(pair[:1]))
            inside(out, box)[...] = total[0]


class _Reduction:
    """One under way. Along each reduced axis, it must be given its tiles in order."""

    def __init__(self, kernel: Reduce, shape: Shape, dtype: np.dtype) -> None:
        self.kernel, self.shape, self.dtype = kernel, shape, dtype
        self.axes, self.combine = tuple(sorted(kernel.axes)), MONOIDS[kernel.monoid].combine
        self._expand = tuple([None if d in self.axes else slice(None) for d in range(len(shape))])

    def __call__(self, bounds: Bounds, blocks: list[Any], out: np.ndarray) -> None:
        split = len(bounds) - 2 * len(self.axes)
        out = out if out.ndim == len(self.shape) else out[self._expand]
        self.add(bounds[:split], bounds[split:], blocks[0], out)

    def add(self, place: Bounds, ends: Bounds, tile: np.ndarray, out: np.ndarray) -> None:
        """`place` tells this part of the result from others. `ends` are along the reduced axes."""
        raise NotImplementedError


class _AnyOrder(_Reduction):
    def add(self, place: Bounds, ends: Bounds, tile: np.ndarray, out: np.ndarray) -> None:
        part = self._of(tile, self.axes)
        if any(ends[::2]):
            part = self._of(np.array([out, part], self.dtype), (0,))[0]
        out[...] = part

    def _of(self, tile: np.ndarray, axes: tuple[int, ...]) -> Any:
        total = _reduced(self.combine, tile, axes, self.dtype)
        if self.dtype.kind == "f" and not np.abs(total).min() > 0:
            # Which zero or NaN is met first must not matter, so 0.0 counts as above -0.0.
            wins = np.float32(0.0 if self.combine is np.maximum else -0.0)
            has = ((tile == 0) & (np.signbit(tile) == np.signbit(wins))).any(axes, keepdims=True)
            total = np.where(total == 0, np.where(has, wins, -wins), total).astype(self.dtype)
            trees.tidy(total)
        return total


class _Pairwise(_Reduction):
    def __init__(self, kernel: Reduce, shape: Shape, dtype: np.dtype) -> None:
        super().__init__(kernel, shape, dtype)
        self._work = np.promote_types(dtype, np.float32)
        self._zero = -0.0 if kernel.neutral else 0.0
        long = [k for k, d in enumerate(self.axes) if shape[d] > 1]
        self._order = long[::-1] or list(range(len(self.axes)))[:1]
        self._trees: dict[tuple[int, ...], trees.Tree] = {}

    def add(self, place: Bounds, ends: Bounds, tile: np.ndarray, out: np.ndarray) -> None:
        if tile.dtype != self._work:
            tile = tile if self.dtype.kind == "c" else tile.real
            tile = tile.astype(self.dtype).astype(self._work, copy=False)
        for k in self._order:
            axis, start, stop = self.axes[k], ends[2 * k], ends[2 * k + 1]
            if stop - start == self.shape[axis]:
                is_last = k == self._order[-1] and self._work == self.dtype
                tile = self._branch(tile, axis, out if is_last else None)
                continue
            key = (k, *place, *ends[: 2 * k])
            tree = self._trees.setdefault(key, trees.Tree(self.combine))
            for a, b in trees.branches(start, stop, self.shape[axis]):
                part = tile[(slice(None),) * axis + (slice(a - start, b - start),)]
                tree.push(self._branch(part, axis, None), b - a)
            if stop < self.shape[axis]:
                return
            tile = self._trees.pop(key).total()
        if tile is not out:
            out[...] = tile

    def _branch(self, x: np.ndarray, axis: int, out: np.ndarray | None) -> np.ndarray:
        if out is None:
            out = np.empty((*x.shape[:axis], 1, *x.shape[axis + 1 :]), x.dtype)
        trees.reduce_axis(self.combine, x, axis, out, self._zero)
        return out


def _reduced(combine: np.ufunc, tile: np.ndarray, axes: tuple[int, ...], dtype: np.dtype) -> Any:
    """One tile's share. NumPy pays for each row, so short rows are taken many at a time."""
    axes = tuple([d for d in axes if tile.shape[d] > 1])
    if not axes:
        return tile
    is_count = combine is np.add and tile.dtype.kind == "b" and dtype.kind == "i"
    if is_count and math.prod(tile.shape[d] for d in axes) < 256:  # Bytes need no cast to be added.
        ones = (tile.view(np.uint8) != 0).view(np.uint8)  # To NumPy, any other byte is true too.
        return _reduced(combine, ones, axes, np.dtype(np.uint8)).astype(dtype)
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
        head = combine.reduce(head, d, dtype)
        tile = np.concatenate([head, tail], d, dtype=dtype, casting="unsafe")
    return combine.reduce(tile, axes, dtype, keepdims=True)


def collapsed(box: Box, axes: tuple[int, ...]) -> Box:
    return tuple([slice(0, 1) if d in axes else side for d, side in enumerate(box)])
