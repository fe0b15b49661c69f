"""Reshaping as a merge, which is always free, and then a split, which usually is."""

import math
from collections.abc import Iterator, Sequence
from functools import lru_cache
from typing import NamedTuple

from skerry.layout.defaults import spread_dims
from skerry.layout.dims import Dim, Factor
from skerry.layout.layout import Layout
from skerry.layout.overlap import can_overlap, flat_boxes


class Reshaping(NamedTuple):
    """Relabel the source as `merged`, move that to `ready`, and relabel that as `result`."""

    merged: Layout
    ready: Layout
    result: Layout


@lru_cache(maxsize=4096)
def reshaping(layout: Layout, shape: tuple[int, ...]) -> Reshaping:
    """How to give an array of two or more elements a new shape."""
    merged, ready, result = [], [], []
    for dims, sizes in _groups(layout.dims, shape):
        flat = merge(dims)
        pieces = _split(flat, sizes) or _recut(flat, sizes, layout.mesh)
        merged.append(flat)
        ready.append(merge(pieces))
        result += pieces
    return Reshaping(*map(layout.with_dims, (merged, ready, result)))


def box_before(
    key: tuple[range, ...], old: tuple[int, ...], new: tuple[int, ...]
) -> tuple[range, ...] | None:
    """The box of the `old` shape that has the elements of a box of the `new`, in the same order, if
    there is one. The box is not empty."""
    if math.prod(old) == 1:  # which `_groups` cannot divide
        return tuple(map(range, old))
    box, sides = list[range](), iter(key)
    for dims, sizes in _groups(list(map(Dim.whole, old)), new):
        first, last, count = 0, 0, 1
        for size, side in zip(sizes, sides):
            if side[-1] - side[0] != len(side) - 1:
                return None
            first, last, count = first * size + side[0], last * size + side[-1], count * len(side)
        strides = [math.prod(x.size for x in dims[d + 1 :]) for d in range(len(dims))]
        if last - first >= count or len(boxes := flat_boxes(first, last + 1, strides)) > 1:
            return None
        box += (range(*ends) for ends in boxes[0])
    return tuple(box)


def merge(dims: Sequence[Dim]) -> Dim:
    return Dim(factor for dim in dims for factor in dim.factors)


def _groups(
    dims: Sequence[Dim], shape: Sequence[int]
) -> Iterator[tuple[Sequence[Dim], Sequence[int]]]:
    """The shortest runs of old and new dimensions that hold the same elements."""
    while dims:
        i = j = 1
        total = math.prod(shape)
        while (old := math.prod(d.size for d in dims[:i])) != (new := math.prod(shape[:j])) or (
            old == 1
        ):
            i, j = (i + 1, j) if old <= new else (i, j + 1)
        if old == total:
            i, j = len(dims), len(shape)
        yield dims[:i], shape[:j]
        dims, shape = dims[i:], shape[j:]


def _split(dim: Dim, sizes: Sequence[int]) -> list[Dim] | None:
    """`dim` as dimensions of `sizes`, if every element can stay where it is."""
    left, dims = list(dim.factors), list[Dim]()
    for size in reversed(sizes):
        factors: list[Factor] = []
        while size > 1:
            last = left.pop()
            if size % last.size:
                if any(cut % size for cut in last.cuts):
                    return None
                cuts = tuple(cut // size for cut in last.cuts)
                left.append(Factor(last.size // size, last.axes, cuts))
                last = Factor(size, (), (0, size))
            factors.insert(0, last)
            size //= last.size
        dims.insert(0, Dim(factors))
    return dims


def _recut(dim: Dim, sizes: Sequence[int], mesh: tuple[int, ...]) -> list[Dim]:
    """Dimensions of `sizes` on the same mesh axes: by nudging the cuts, if they stay even."""
    fresh = spread_dims(mesh, dim.axes, sizes)
    if dim.plain:
        row = dim.size // next(size for size in sizes if size > 1)
        nudged = Dim.cut(dim.axes, ((cut + row // 2) // row * row for cut in dim.cuts))
        if nudged.longest <= 1.25 * max(dim.longest, math.prod(d.longest for d in fresh)):
            return _split(nudged, sizes) or fresh
    elif not can_overlap(dim, merge(fresh), None):
        # Factors of unrelated sizes meet only by way of a plain dimension, so it may as well stay.
        first = next(d for d, size in enumerate(sizes) if size > 1)
        rows = [Dim.balanced(n, dim.axes * (d == first), mesh) for d, n in enumerate(sizes)]
        if merge(rows).longest <= 1.25 * merge(fresh).longest:
            return rows
    return fresh
