"""Giving each shard the elements that follow it, for windows and stencils."""

import itertools
from functools import lru_cache

from skerry.layout import Dim, DimMap, Layout, Spec
from skerry.layout.defaults import spread
from skerry.plan.exchange import Exchange, Source
from skerry.plan.movement import resolved, route
from skerry.plan.plans import Plan
from skerry.plan.policy import Policy


@lru_cache(maxsize=1024)
def trimmed(source: Spec, reach: tuple[int, ...], policy: Policy) -> Layout:
    """Where results lie, if each reads its own element and the next `reach` of each dimension.

    They stay with their first elements, unless the halos would rival the shards.
    """
    layout = resolved(source, policy)
    shape = [n - extra for n, extra in zip(layout.shape, reach, strict=True)]
    dims = [
        dim
        if not extra
        else Dim.cut(dim.axes, (min(cut, n) for cut in dim.cuts))
        if dim.plain
        else Dim.balanced(n, dim.axes, layout.mesh)
        for dim, n, extra in zip(layout.dims, shape, reach, strict=True)
    ]
    staying = layout.with_dims(dims)
    largest = _with_halo(staying, reach).largest
    if 2 * largest <= 3 * layout.largest or largest * source.dtype.itemsize <= policy.floor:
        return staying
    axes = [axis for dim in dims for axis in dim.axes]
    chosen = spread(layout.mesh, axes, [n / (1 + 4 * extra) for n, extra in zip(shape, reach)])
    moving = layout.with_dims(
        Dim.balanced(n, sorted(axis for axis in chosen if chosen[axis] == d), layout.mesh)
        for d, n in enumerate(shape)
    )
    return moving if 5 * _with_halo(moving, reach).largest < 4 * largest else staying


@lru_cache(maxsize=1024)
def halo_plan(source: Spec, results: Layout, policy: Policy) -> Plan:
    """All that each worker's `results` read, as one array in which neighbouring shards overlap."""
    reach = tuple(n - m for n, m in zip(source.shape, results.shape, strict=True))
    plan, layout, target = Plan("halo", [source]), source.layout, _with_halo(results, reach)
    maps = tuple(
        DimMap(
            (range(start, start + b - a), range(a, b))
            for start, (a, b) in zip(dim.cuts, itertools.pairwise(wide.cuts))
        )
        if extra and dim.parts > 1
        else None
        for dim, wide, extra in zip(results.dims, target.dims, reach, strict=True)
    )
    if not any(maps):
        return plan.returning(plan.chain(route(source, target, policy), 0))
    layout = resolved(source, policy)
    ready = layout.with_dims(
        dim
        if dim.plain or (dim is wide and not own)
        else Dim.balanced(dim.size, dim.axes, layout.mesh)
        for dim, wide, own in zip(layout.dims, target.dims, maps, strict=True)
    )
    slot = plan.chain(route(source, ready, policy), 0)
    sources, spec = (Source(ready, maps),), Spec(target, source.dtype)
    return plan.returning(plan.add(Exchange(sources, (spec,), policy.floor, in_place=True), slot))


def _with_halo(results: Layout, reach: tuple[int, ...]) -> Layout:
    return results.with_dims(
        Dim.cut(dim.axes, itertools.accumulate((n and n + extra for n in dim.lengths), initial=0))
        if extra
        else dim
        for dim, extra in zip(results.dims, reach, strict=True)
    )
