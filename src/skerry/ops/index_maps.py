"""Rules for operations that only move elements about: where each one goes.

Each returns the maps for each operand, and the result layouts worth considering, best first.
"""

import itertools
from collections.abc import Sequence
from typing import NamedTuple

from skerry.layout import Dim, DimMap, Layout, Spec
from skerry.layout.overlap import within
from skerry.plan.operation import rule

Maps = tuple[DimMap | None, ...]  # one for each dimension; None leaves it as it is


class Remapping(NamedTuple):
    maps: tuple[Maps, ...]
    layouts: tuple[Layout, ...]
    onto: bool = False  # the elements are written over the last operand, which has no maps


@rule
def slicing(operands: Sequence[Spec], key: tuple[range, ...]) -> Remapping:
    """Slices and flip. A forward slice only recomputes the cuts."""
    ((x, _),) = operands
    maps, dims = [], []
    for dim, chosen in zip(x.dims, key, strict=True):
        same = chosen == range(dim.size)
        maps.append(None if same else DimMap([(chosen, range(len(chosen)))]))
        if same:
            dims.append(dim)
        elif dim.plain and (chosen.step > 0 or len(chosen) < 2):
            dims.append(Dim.cut(dim.axes, (len(within(chosen, 0, cut)) for cut in dim.cuts)))
        else:
            dims.append(Dim.balanced(len(chosen), dim.axes, x.mesh))
    return Remapping((tuple(maps),), (x.with_dims(dims),))


@rule
def assignment(operands: Sequence[Spec], key: tuple[range, ...]) -> Remapping:
    """`target[key] = value`, for a value of the slice's shape. The target keeps its layout."""
    _, (target, _) = operands
    maps = tuple(
        None if chosen == range(size) else DimMap([(range(len(chosen)), chosen)])
        for size, chosen in zip(target.shape, key, strict=True)
    )
    return Remapping((maps,), (target,), onto=True)


@rule
def rolling(operands: Sequence[Spec], shifts: tuple[int, ...]) -> Remapping:
    """roll. The layout stays, so a short shift moves only the boundaries."""
    ((x, _),) = operands
    maps = tuple(
        DimMap([(range(n - shift, n), range(shift)), (range(n - shift), range(shift, n))])
        if shift
        else None
        for n, shift in zip(x.shape, shifts, strict=True)
    )
    dims = [
        dim if dim.plain or not shift else Dim.balanced(dim.size, dim.axes, x.mesh)
        for dim, shift in zip(x.dims, shifts, strict=True)
    ]
    return Remapping((maps,), (x.with_dims(dims),))


@rule
def concatenation(operands: Sequence[Spec], axis: int) -> Remapping:
    """concat and stack. The result follows the largest operand: cut evenly, or where that is."""
    ndim = len(operands[0].shape)
    ends = list(itertools.accumulate((x.shape[axis] for x in operands), initial=0))
    maps = tuple(
        tuple(DimMap([(range(b - a), range(a, b))]) if d == axis else None for d in range(ndim))
        for a, b in itertools.pairwise(ends)
    )
    lead = max(
        range(len(operands)),
        key=lambda i: (operands[i].layout.size, -len(operands[i].layout.replicas)),
    )
    x = operands[lead].layout
    dim = x.dims[axis]
    choices = [Dim.balanced(ends[-1], dim.axes, x.mesh)]
    if dim.plain:
        choices.append(Dim.cut(dim.axes, (0, *(c + ends[lead] for c in dim.cuts[1:-1]), ends[-1])))
    even = [choice for choice in choices if choice.longest <= 1.5 * choices[0].longest]
    return Remapping(maps, tuple(x.with_dim(axis, choice) for choice in even))
