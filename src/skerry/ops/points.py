"""A few scattered elements of a large array. The points go to the data.

Each worker is told which places of its own shard are wanted, in the order in which they lie. So it
goes through the shard once, and one that is still in a file is never held, nor read where it has
no points.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from skerry.layout import Dim, Layout, Spec
from skerry.layout.tiles import TILE, tiles
from skerry.ops.sorting import stable_order
from skerry.plan import Operands, Plan, PlanBuilder, Policy, rule
from skerry.plan.kernel import Kernel, ShapeDtype
from skerry.worker import memory
from skerry.worker.lazy import Lazy, Local, read, stored

_FEW = 8  # points are few if they are under this fraction of the array, copies and all


@rule
def points(operands: Operands, policy: Policy, dims: tuple[int, ...], place: int) -> Plan:
    """`x[i, j, k]` for few points, which have been sorted by owner. They go at `place`."""
    plan, (x, places) = PlanBuilder("points", operands, policy, asked=True), operands
    rest = [dim for d, dim in enumerate(x.layout.dims) if d not in dims]
    layout = x.layout.with_dims([*rest[:place], *places.layout.dims, *rest[place:]])
    return plan.returning(plan.compute(Pick(dims, place), [0, 1], Spec(layout, x.dtype)))


def are_few(x: Spec, dims: tuple[int, ...], indices: Sequence[np.ndarray], policy: Policy) -> bool:
    """An index of one dimension is left to rules that can narrow what is computed."""
    count = math.prod(np.broadcast_shapes(*(index.shape for index in indices)))
    is_plain = not x.layout.partial and all(x.layout.dims[d].plain for d in dims)
    is_few = 0 < _FEW * count <= math.prod(x.shape[d] for d in dims)
    return len(dims) > 1 and is_plain and is_few and x.shard_bytes > policy.floor


def by_owner(
    x: Spec, dims: tuple[int, ...], indices: Sequence[np.ndarray]
) -> tuple[np.ndarray, Layout, np.ndarray]:
    """The distinct points, as flat places in their owners' shards; how those are cut; and which of
    them each of the given points is."""
    owner, place, room = np.zeros((), np.int64), np.zeros((), np.int64), 1
    for d, index in zip(dims, indices, strict=True):
        dim = x.layout.dims[d]
        part = np.repeat(np.arange(dim.parts), dim.lengths) if dim.size < index.size else None
        part = np.searchsorted(dim.cuts, index, "right") - 1 if part is None else part[index]
        owner = owner * dim.parts + part
        place = place * np.take(dim.lengths, part) + (index - np.take(dim.cuts, part))
        room *= dim.longest
    given = owner * room + place
    keys = given.take(order := stable_order(given.ravel()))
    is_new, which = np.diff(keys, prepend=-1) > 0, np.empty(given.shape, np.intp)
    which.put(order, is_new.cumsum() - 1)
    keys = keys[is_new]
    axes = tuple(axis for d in dims for axis in x.layout.dims[d].axes)
    cuts = np.searchsorted(keys, room * np.arange(x.layout.ways(axes) + 1))
    return keys % room, Layout(x.layout.mesh, [Dim.cut(axes, cuts.tolist())]), which


@dataclass(frozen=True)
class Pick(Kernel):
    dims: tuple[int, ...]
    place: int
    in_order = True
    may_raise = False

    def __call__(self, shards: list[Local], wanted: Sequence[ShapeDtype]) -> Sequence[Local]:
        x, places, out = shards[0], stored(shards[1]), memory.empty(*wanted[0])
        into, shape = np.moveaxis(out, self.place, 0), [x.shape[d] for d in self.dims]
        rest = [d for d in range(len(x.shape)) if d not in self.dims]
        # A tile has one index of each dimension before some one, and all of each after it. So its
        # points are a stretch of the list.
        limit = (4 if isinstance(x, Lazy) else 64) * TILE
        for box in tiles(x.shape, limit) if out.size else ():
            sides = [box[d] for d in self.dims]
            first = np.ravel_multi_index([side.start for side in sides], shape)
            final = np.ravel_multi_index([side.stop - 1 for side in sides], shape)
            start, stop = places.searchsorted([first, final + 1])
            if start < stop:
                digits = np.unravel_index(places[start:stop], shape)
                key = tuple(index - side.start for index, side in zip(digits, sides))
                block = read(x, box).transpose(*self.dims, *rest)
                into[(slice(start, stop), *(box[d] for d in rest))] = block[key]
        return [out]
