"""Cutting a shard into pieces that fit a processor's cache."""

import itertools
import math
from collections.abc import Hashable, Iterator, Mapping, Sequence
from functools import lru_cache
from typing import Any

import numpy as np

Box = tuple[slice, ...]

TILE = 2**15  # elements. Some kernels take their blocks from it, so changing it changes bits.
LONGEST_LINE = 2 * TILE  # a kernel that needs more than this whole is not run a tile at a time


def tiles(shape: Sequence[int], limit: int = TILE) -> Iterator[Box]:
    """Boxes of at most `limit` elements that cover `shape`, each contiguous, in C order."""
    return itertools.product(*sides(tuple(shape), limit)) if math.prod(shape) else iter(())


@lru_cache(maxsize=64)
def sides(shape: tuple[int, ...], limit: int = TILE) -> list[list[slice]]:
    """How `tiles` cuts each dimension."""
    cut_sides, inner = [], 1
    for size in reversed(shape):
        count = max(1, -(-size // max(1, limit // inner)))
        cuts = [k * size // count for k in range(count + 1)]
        cut_sides.append(list(itertools.starmap(slice, itertools.pairwise(cuts))))
        inner *= max(1, size)
    return cut_sides[::-1]


def whole(shape: Sequence[int]) -> Box:
    return tuple(slice(0, size) for size in shape)


def box_of(sides: Mapping[Hashable, slice], labels: Sequence[Hashable], array: Any) -> Box:
    """The box of an array that has these `sides` by its dimensions' labels, and all of the rest."""
    return tuple(sides.get(x, slice(0, n)) for x, n in zip(labels, array.shape, strict=True))


def extent(box: Box) -> tuple[int, ...]:
    return tuple([side.stop - side.start for side in box])


def intersect(a: Box, b: Box) -> Box | None:
    common = tuple([slice(max(x.start, y.start), min(x.stop, y.stop)) for x, y in zip(a, b)])
    return common if all(side.start < side.stop for side in common) else None


def relative(box: Box, origin: Box) -> Box:
    return tuple([slice(x.start - o.start, x.stop - o.start) for x, o in zip(box, origin)])


def inside(array: np.ndarray, box: Box) -> np.ndarray:
    """`array[box]`, but a view even if the array has no dimensions."""
    return array[box] if box else array
