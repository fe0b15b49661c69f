"""Reading and writing by integer arrays.

The indexed dimensions stay where they are, unless they are small enough to copy, and so do the
others. The indices are spread over the mesh axes that the others leave free.
"""

import math
from collections.abc import Iterable, Sequence

import numpy as np

from skerry.driver import operations
from skerry.driver.data import transfers
from skerry.driver.routed import tasks
from skerry.driver.value import Value
from skerry.layout import MONOID_OF, MONOIDS, Dim, Layout, Spec
from skerry.layout.defaults import nested, spread
from skerry.ops import creation
from skerry.ops.indexing import InBounds
from skerry.ops.rows import ByIndex, Pull, Push, Side

Index = Value | np.ndarray  # one from NumPy has been checked, and counts from the front


def checked(index: Value, axis: int, size: int) -> Value:
    """`index`, with a fault wherever it is out of bounds."""
    index = operations.resolve(index)
    return operations.compute(InBounds(axis, size), [index], index.spec)[0]


def take(x: Value, dims: tuple[int, ...], indices: Sequence[Index], place: int) -> Value:
    """Index `dims` by arrays that broadcast together, and put their dimensions at `place`."""
    x, policy = operations.resolve(x), x.program.policy
    shape = np.broadcast_shapes(*(index.shape for index in indices))
    row = math.prod(size for d, size in enumerate(x.shape) if d not in dims)
    result = Spec(Layout.replicated(x.layout.mesh, (*shape, row)), x.dtype)
    lead = _leader(indices, shape, x.layout.mesh)
    if result.nbytes >= x.spec.nbytes:
        x = _copied_if_small(x, dims, lead, tasks.room(policy, result, x.spec))
    there = Side(x.layout, dims)
    grown = result.nbytes > max(x.spec.nbytes, policy.shard_above)
    free = x.layout.replicas
    cut = None if grown and free else _cut_like_source(there, indices)
    own = [cut] if cut else _spread(lead, (*there.axes, *free), there.axes + free * grown)
    here = tasks.rows_replaced(there, place, own)
    route, scratch = tasks.route_for(here, there, ByIndex(), x.dtype, policy, bool(cut))
    operands = [x, *_placed(x, indices, own)]
    results, moved = [Spec(here.layout, x.dtype)], tasks.most_moved(route, here, x.dtype)
    return tasks.issue(Pull(route, True), operands, results, most_moved=moved, scratch=scratch)[0]


def put(
    x: Value,
    dims: tuple[int, ...],
    indices: Sequence[Index],
    place: int,
    values: Value,
    combine: np.ufunc | None = None,
) -> Value:
    """`x` with `values`, which broadcast to what `take` would give, written or combined in."""
    x, policy = operations.resolve(x), x.program.policy
    original, shape = x.layout, np.broadcast_shapes(*(index.shape for index in indices))
    lead = _leader(indices, shape, original.mesh)
    if values.shape[place : place + len(shape)] == shape and not any(d.axes for d in lead.dims):
        lead = Layout(lead.mesh, values.layout.dims[place : place + len(shape)])
    busy = tuple(axis for dim in lead.dims for axis in dim.axes)
    if combine in MONOID_OF and busy and values.dtype == x.dtype:
        monoid, small = MONOID_OF[combine], tasks.room(policy, Spec(lead, np.dtype(np.intp)))
        if x.spec.nbytes <= small and x.dtype.kind in MONOIDS[monoid].kinds:
            # Each worker fills a copy of its own, so no skew in the indices can matter.
            layout = Layout(lead.mesh, map(Dim.whole, x.shape), busy, monoid)
            fill = np.asarray(MONOIDS[monoid].identity(x.dtype), x.dtype)
            blank = operations.generate(x.program, Spec(layout, x.dtype), creation.constant, fill)
            terms = _push(blank, dims, indices, place, lead.dims, values, combine)
            assert combine
            return operations.align(operations.elementwise(combine, [x, terms]), original)
    # Copies of `x` would each need every value. They split it instead, and copy it afterwards.
    shared = [axis for axis in original.replicas if axis in busy]
    x = operations.align(x, spread_over(original, dims, shared))
    axes = Side(x.layout, dims).axes
    own = _spread(lead, axes, axes)
    return operations.align(_push(x, dims, indices, place, own, values, combine), original)


def spread_over(layout: Layout, dims: Sequence[int], axes: Iterable[int]) -> Layout:
    """`layout` with `dims` cut further, by mesh axes that it does not use."""
    chosen = spread(layout.mesh, axes, [layout.dims[d].longest for d in dims])
    for axis, d in sorted(chosen.items()):
        layout = layout.with_dim(dims[d], nested(layout.dims[dims[d]], axis, layout.mesh[axis]))
    return layout


def _push(
    x: Value,
    dims: tuple[int, ...],
    indices: Sequence[Index],
    place: int,
    own: Sequence[Dim],
    values: Value,
    combine: np.ufunc | None,
) -> Value:
    there = Side(x.layout, dims)
    here = tasks.rows_replaced(there, place, own)
    ordered = bool(there.axes) and not combine and any(values.shape[d] > 1 for d in here.dims)
    if ordered:
        here = Side(tasks.one_split(here.layout, here.dims), here.dims)
    route, scratch = tasks.route_for(here, there, ByIndex(), values.dtype, x.program.policy)
    if ordered:
        scratch += 2 * math.prod(x.layout.dims[d].longest for d in dims)
    own = [here.layout.dims[d] for d in here.dims]
    operands = [tasks.fitted(values, here.layout), x, *_placed(x, indices, own)]
    moved = tasks.most_moved(route, here, values.dtype, label=8 + 4 * ordered)
    task = Push(route, False, combine, ordered)
    return tasks.issue(task, operands, [x.spec], most_moved=moved, scratch=scratch)[0]


def _leader(indices: Sequence[Index], shape: tuple[int, ...], mesh: tuple[int, ...]) -> Layout:
    """How the largest of the indices is cut, in the shape that they broadcast to."""
    values = [index for index in indices if isinstance(index, Value)]
    held = max(values, key=lambda index: index.layout.size).layout.dims if values else ()
    held = (Dim.whole(1),) * (len(shape) - len(held)) + held
    return Layout(mesh, (d if d.size == n else Dim.whole(n) for d, n in zip(held, shape)))


def _spread(lead: Layout, allowed: Sequence[int], needed: Sequence[int]) -> Sequence[Dim]:
    """The leader's dimensions as far as they are `allowed` and even, cut by every axis `needed`."""
    kept = lead.with_dims(
        dim if set(dim.axes) <= set(allowed) else Dim.whole(dim.size) for dim in lead.dims
    )
    if kept.largest > 2 * kept.rebalanced().largest:
        kept = kept.rebalanced()
    missing = [axis for axis in needed if axis in kept.replicas]
    return spread_over(kept, range(len(kept.dims)), missing).dims


def _copied_if_small(x: Value, dims: tuple[int, ...], lead: Layout, room: int) -> Value:
    """A small table is copied to the workers that would otherwise ask for its rows."""
    if x.spec.nbytes <= room and any(dim.axes for dim in lead.dims):
        return operations.align(x, Layout.replicated(lead.mesh, x.shape))
    own = (Dim.whole(dim.size) if d in dims else dim for d, dim in enumerate(x.layout.dims))
    layout = x.layout.with_dims(own)
    return operations.align(x, layout) if layout.largest * x.dtype.itemsize <= room else x


def _cut_like_source(there: Side, indices: Sequence[Index]) -> Dim | None:
    """Cuts that leave each row on its worker, if the driver can see that the index ascends."""
    index, dim = indices[0], there.layout.dims[there.dims[0]]
    if len(indices) > 1 or isinstance(index, Value) or index.ndim != 1:
        return None
    if not dim.plain or not dim.axes or (index[1:] < index[:-1]).any():
        return None
    cut = Dim.cut(dim.axes, np.searchsorted(index, dim.cuts).tolist())
    return cut if cut.longest <= max(dim.longest, 1.5 * cut.size / cut.parts) else None


def _placed(x: Value, indices: Sequence[Index], dims: Sequence[Dim]) -> list[Value]:
    layout, found = Layout(x.layout.mesh, dims), []
    for index in indices:
        if isinstance(index, Value):
            found.append(tasks.fitted(index, layout))
            continue
        # An upload needs plain cuts.
        own = zip(dims[len(dims) - index.ndim :], index.shape, strict=True)
        plain = (dim if dim.size == n and dim.plain else Dim.whole(n) for dim, n in own)
        found.append(
            tasks.fitted(transfers.upload(x.program, index, layout.with_dims(plain)), layout)
        )
    return found
