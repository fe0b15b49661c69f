"""The product of two operands, summed over the labels that the result lacks."""

import itertools
import math
from collections.abc import Hashable, Sequence
from dataclasses import dataclass

import numpy as np

from skerry.kernels import memory
from skerry.kernels.base import Kernel, Wanted
from skerry.kernels.lazy import Local, read
from skerry.kernels.tiles import TILE, Box, extent, tiles

Labels = tuple[Hashable, ...]


@dataclass(frozen=True)
class Product(Kernel):
    """Blocked matrix products. A dimension labelled None has length 1 and broadcasts."""

    left: Labels
    right: Labels
    result: Labels
    accumulates = True

    def __call__(self, shards: list[Local], wanted: Sequence[Wanted]) -> Sequence[Local]:
        a, b, *earlier = shards
        out = earlier[0] if earlier else memory.empty(*wanted[0])
        assert isinstance(out, np.ndarray)
        sizes = dict(zip(self.left + self.right, a.shape + b.shape, strict=True))
        batch = [x for x in self.result if x in self.left and x in self.right]
        rows = [x for x in self.result if x not in self.right]
        columns = [x for x in self.result if x not in self.left]
        inner = [x for x in self.left if x is not None and x not in self.result]
        groups = batch, rows, columns, inner
        shapes = [[sizes[label] for label in group] for group in groups]
        if not earlier and 0 in shapes[3]:
            out[...] = 0
        limits = _block_sizes(*(max(1, math.prod(shape)) for shape in shapes))
        for boxes in itertools.product(*map(tiles, shapes, limits)):
            sides = dict(zip(itertools.chain(*groups), itertools.chain(*boxes), strict=True))
            x = _matrices(a, self.left, sides, (batch, rows, inner), out.dtype)
            y = _matrices(b, self.right, sides, (batch, inner, columns), out.dtype)
            if np.may_share_memory(x, y):
                y = y.copy(order="K")  # or NumPy may pick a symmetric routine with other bits
            into = read(out, tuple(sides[label] for label in self.result))
            into = into.transpose([self.result.index(x) for x in batch + rows + columns])
            block = np.matmul(x, y).reshape(into.shape)
            if earlier or any(side.start for side in boxes[3]):
                into += block
            else:
                into[...] = block
        return [out]


def _block_sizes(batch: int, *lengths: int) -> tuple[int, ...]:
    """Limits for the batch, rows, columns and inner length of one call to BLAS."""
    largest = batch * max(a * b for a, b in itertools.combinations(lengths, 2))
    side = min(1024, max(256, math.isqrt(largest // 8)))
    sizes = [min(length, side) for length in lengths]
    for d, length in enumerate(lengths):  # a thin product's long side takes up the slack
        sizes[d] = min(length, max(sizes[d], 2 * TILE // max(sizes[:d] + sizes[d + 1 :])))
    area = max(a * b for a, b in itertools.combinations(sizes, 2))
    return max(1, 2 * TILE // area), *sizes


def _matrices(
    shard: Local,
    labels: Labels,
    sides: dict[Hashable, slice],
    groups: tuple[list[Hashable], ...],
    dtype: np.dtype,
) -> np.ndarray:
    """One block as a stack of dense matrices, each transposed if its memory already is."""
    box: Box = tuple(sides.get(label, slice(0, 1)) for label in labels)
    order = [labels.index(label) for label in itertools.chain(*groups)]
    order += [d for d, label in enumerate(labels) if label is None]
    shape = [math.prod(extent(tuple(sides[label] for label in group))) for group in groups]
    block = read(shard, box).transpose(order).reshape(shape)
    if min(shape[1:]) > 1 and 0 < block.strides[1] < block.strides[2]:
        return np.ascontiguousarray(block.mT, dtype).mT
    return np.ascontiguousarray(block, dtype)
