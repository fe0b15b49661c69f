"""The steps from one layout of an array to another.

Neighbours on the mesh are likely to share a machine. So terms are folded along the last mesh axes
before they cross the first, and copies are made along the last only after they have crossed. A
machine's link then carries each once. Only the mesh's shape decides that, and it changes no bit.
"""

from collections.abc import Collection
from functools import lru_cache

from skerry.layout import Dim, Layout, Spec
from skerry.layout.defaults import nested, scattered, spread_over
from skerry.layout.folding import must_fold
from skerry.layout.overlap import can_overlap
from skerry.plan.costs import price
from skerry.plan.exchange import AllReduce, Exchange, Source, TreeGather
from skerry.plan.policy import Policy

Route = tuple[Exchange | AllReduce | TreeGather, ...]

_FEW_PEERS = 16
# A broadcast sends more in all, so it must divide the price by this. To spare a machine's link, a
# route may multiply it by as much.
_MARGIN = 2
_UNEVEN = 2  # a stop may have shards so many times the best, if it is on the way


def resolved(spec: Spec, policy: Policy) -> Layout:
    """Where a partial goes when nothing else has a say: replicated only if it is small."""
    if spec.shard_bytes <= policy.tiny or spec.nbytes <= policy.shard_above:
        return spec.layout.with_partial(())
    return scattered(spec.layout, spec.layout.partial)


@lru_cache(maxsize=16384)
def route(source: Spec, target: Layout, policy: Policy, in_place: bool = True) -> Route:
    layout, dtype = source
    if layout is target:
        return ()

    def by_way_of(middle: Layout) -> Route:
        first = route(source, middle, policy, in_place=False)
        return first + route(Spec(middle, dtype), target, policy, in_place)

    def direct(*stops: Layout) -> Route:
        hops = zip((layout, *stops), (*stops, target))
        return tuple(_hop(Spec(a, dtype), b, policy, in_place and b is target) for a, b in hops)

    def cost(steps: Route) -> float:
        return price(steps, layout.mesh, policy)

    folded = must_fold(source, target)
    if folded and source.shard_bytes <= policy.tiny:
        total = Spec(layout.with_partial(set(layout.partial) - set(folded)), dtype)
        tree = AllReduce(folded, str(layout.monoid), (total,))
        return (tree, *route(total, target, policy, in_place))
    if not all(can_overlap(a, b, None) for a, b in zip(layout.dims, target.dims, strict=True)):
        return by_way_of(layout.rebalanced())
    if folded:
        middle = scattered(layout, folded)
        if target.partial and (target.monoid != layout.monoid or {*folded} & {*target.partial}):
            return direct() if middle is target else by_way_of(middle)
        straight = direct(*_folding_stops(layout, target, folded, policy))
        return straight if middle is target else min(straight, by_way_of(middle), key=cost)
    small = Spec(target, dtype).shard_bytes <= 4 * policy.tiny
    axes = _gathered(layout, target) if small else []
    if any(layout.mesh[axis] > policy.long_axis for axis in axes):
        return (TreeGather(tuple(sorted(axes)), layout, (Spec(target, dtype),)),)
    is_tree = len(axes) > 1 and layout.ways(axes) > _FEW_PEERS
    plainest = by_way_of(_less_split(layout, axes[-1])) if is_tree else direct()
    copied = [axis for axis in target.replicas if layout.mesh[axis] > 1]
    crosses = not small and _within_machines(layout, target, copied, policy)
    copied = crosses or copied_axes(layout, target)
    is_lopsided = max(step.load.link for step in plainest) > Spec(target, dtype).shard_bytes
    if not (copied and target.dims and (crosses or is_lopsided)):
        return plainest
    if (stop := _split_further(target, copied[-1], layout)) is layout:
        return plainest
    # From a few owners, this is a broadcast: they scatter it, and all then gather it.
    last = _hop(Spec(stop, dtype), target, policy, in_place)
    staged = (*route(source, stop, policy, False), last)
    return (
        staged
        if cost(staged) < cost(plainest) * (_MARGIN if crosses else 1 / _MARGIN)
        else plainest
    )


def copied_axes(layout: Layout, target: Layout) -> list[int]:
    """The mesh axes along which a move makes copies."""
    return [a for a in target.replicas if a not in layout.replicas and layout.mesh[a] > 1]


def _hop(source: Spec, target: Layout, policy: Policy, in_place: bool) -> Exchange:
    results = (Spec(target, source.dtype),)
    return Exchange((Source.all_of(source.layout),), results, policy.floor, in_place=in_place)


def _folding_stops(
    layout: Layout, target: Layout, folded: Collection[int], policy: Policy
) -> list[Layout]:
    """One for each of the mesh axes that are better folded alone, from the last."""
    stops = []
    for axis in reversed(_within_machines(layout, target, folded, policy) if layout.dims else []):
        rest = layout.with_partial(a for a in layout.partial if a < axis or a not in folded)
        layout = _split_further(rest, axis, target)
        if not all(can_overlap(a, b, None) for a, b in zip(layout.dims, target.dims, strict=True)):
            break
        stops.append(layout)
    return stops


def _within_machines(
    layout: Layout, target: Layout, axes: Collection[int], policy: Policy
) -> list[int]:
    """Those of `axes` that come after a mesh axis that the move crosses, if they are long."""

    def stays(axis: int) -> bool:
        for old, new in zip(layout.dims, target.dims, strict=True):
            if axis in old.axes:
                outer = old.axes[: old.axes.index(axis) + 1]
                if old is new or not (old.plain and new.plain and new.axes[: len(outer)] == outer):
                    return old is new
                ways = layout.ways(outer)
                return old.cuts[:: old.parts // ways] == new.cuts[:: new.parts // ways]
        return axis in layout.replicas or axis in target.partial

    crossed = [a for a, ways in enumerate(layout.mesh) if ways > 1 and not stays(a)]
    inner = [a for a in axes if layout.mesh[a] > 1 and a > min(crossed, default=a)]
    return inner if layout.ways(inner) >= policy.row else []


def _split_further(layout: Layout, axis: int, like: Layout) -> Layout:
    """`layout`, whose copies along a mesh axis become parts. They are cut as those of `like` are,
    or else along the same dimension, unless that would be far from even."""
    even = spread_over(layout, range(len(layout.dims)), [axis])
    for d, (ours, theirs) in enumerate(zip(layout.dims, like.dims, strict=True)):
        if axis in theirs.axes and ours.plain and theirs.plain:
            dim, axes = nested(ours, axis, layout.mesh[axis]), (*ours.axes, axis)
            if theirs.axes[: len(axes)] == axes:
                cuts = theirs.cuts[:: theirs.parts // dim.parts]
                dim = Dim.cut(axes, cuts) if cuts[:: layout.mesh[axis]] == ours.cuts else dim
            if (found := layout.with_dim(d, dim)).largest <= _UNEVEN * even.largest:
                return found
    return even


def _gathered(layout: Layout, target: Layout) -> list[int]:
    """The mesh axes that the move gathers over, if it only makes some dimensions whole."""
    changed = [(old, new) for old, new in zip(layout.dims, target.dims) if old is not new]
    if layout.partial != target.partial or any(new.axes or not old.plain for old, new in changed):
        return []
    return [axis for old, _ in changed for axis in old.axes]


def _less_split(layout: Layout, axis: int) -> Layout:
    """A stop on the way of a small all-gather, so that it goes one mesh axis at a time."""
    d, dim = next((d, dim) for d, dim in enumerate(layout.dims) if axis in dim.axes)
    return layout.with_dim(d, Dim.cut(dim.axes[:-1], dim.cuts[:: layout.mesh[axis]]))
