"""The steps from one layout of an array to another.

Neighbours on the mesh are likely to share a machine. So terms are folded along the last mesh axes
before they cross the first, and copies are made along the last only after they have crossed. A
machine's link then carries each once. Only the mesh's shape decides that, and it changes no bit.
"""

from collections.abc import Collection
from functools import lru_cache, reduce

from skerry.layout import Dim, Layout, Shard, Spec
from skerry.layout.defaults import nested, scattered, spread_over
from skerry.layout.folding import must_fold
from skerry.layout.overlap import can_overlap
from skerry.plan.costs import price
from skerry.plan.exchange import AllReduce, Exchange, Source, TreeGather
from skerry.plan.policy import Policy
from skerry.plan.steps import Allocate

Route = tuple[Exchange | AllReduce | TreeGather, ...]

_FEW_PEERS = 16
_SMALL = 4  # tiny shards. To gather so few bytes, few links matter more
# A broadcast sends more in all, so it must divide the price by this. To spare a machine's link, a
# route may multiply it by as much.
_MARGIN = 2
_UNEVEN = 2  # a stop may have shards so many times the best, if it is on the way


class _AllocateTogether(Allocate):
    """Ranks on one machine may then share the array; see `worker.replicas`."""

    name, alone = "allocate", False


def room_for(upload: Spec, policy: Policy) -> Allocate:
    is_large_replica = upload.shard_bytes > policy.floor and upload.all_bytes > upload.nbytes
    return (_AllocateTogether if is_large_replica else Allocate)((upload,))


def resolved(spec: Spec, policy: Policy) -> Layout:
    """Where a partial goes when nothing else has a say: replicated only if it is small."""
    if spec.shard_bytes <= policy.tiny or spec.nbytes <= policy.shard_above:
        return spec.layout.with_partial(())
    return scattered(spec.layout, spec.layout.partial)


@lru_cache(maxsize=16384)
def route(source: Spec, target: Layout, policy: Policy, in_place: bool = True) -> Route:
    """The plainest, unless it is better to go to where each copy of the target has only a share,
    and to gather from there. From a few owners, that is a broadcast."""
    layout, whole = source.layout, Spec(target, source.dtype).shard_bytes
    if layout is target:
        return ()
    plainest = _plainest(source, target, policy, in_place)
    copies = [axis for axis in target.replicas if layout.mesh[axis] > 1]
    if not (copies and target.dims) or any(type(step) is not Exchange for step in plainest):
        return plainest
    if whole > _SMALL * policy.tiny and (axes := _within_machines(layout, target, copies, policy)):
        margin: float = _MARGIN
    elif (axes := copied_axes(layout, target)) and max(x.load.link for x in plainest) > whole:
        margin = 1 / _MARGIN
    else:
        return plainest
    if (stop := _split_further(target, axes[-1], layout)) is layout:
        return plainest
    last = _hop(Spec(stop, source.dtype), target, policy, in_place)
    staged = (*route(source, stop, policy, False), last)
    ours, theirs = (price(steps, layout.mesh, policy) for steps in (staged, plainest))
    return staged if ours < margin * theirs else plainest


def _plainest(source: Spec, target: Layout, policy: Policy, in_place: bool) -> Route:
    layout, dtype = source

    def by_way_of(middle: Layout) -> Route:
        first = () if middle is layout else _plainest(source, middle, policy, in_place=False)
        return first + route(Spec(middle, dtype), target, policy, in_place)

    def direct(*stops: Layout) -> Route:
        hops = zip((layout, *stops), (*stops, target))
        return tuple(_hop(Spec(a, dtype), b, policy, in_place and b is target) for a, b in hops)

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
        routes = [direct(*_folding_stops(layout, target, folded, policy))]
        routes += [] if middle is target else [by_way_of(middle)]
        spare = [a for a in layout.replicas if isinstance(target.placements[a], Shard)]
        if spare:  # each copy need fold only its own share
            share = reduce(lambda x, a: _split_further(x, a, target), spare, layout)
            first = _hop(source, middle := scattered(share, folded), policy, False)
            routes.append((first, *route(Spec(middle, dtype), target, policy, in_place)))
        return min(routes, key=lambda steps: price(steps, layout.mesh, policy))
    small = Spec(target, dtype).shard_bytes <= _SMALL * policy.tiny
    axes = _gathered(layout, target) if small else []
    if any(layout.mesh[axis] > policy.long_axis for axis in axes):
        return (TreeGather(tuple(sorted(axes)), layout, (Spec(target, dtype),)),)
    if len(axes) > 1 and layout.ways(axes) > _FEW_PEERS:
        return by_way_of(_less_split(layout, axes[-1]))
    return direct()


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
