"""The steps from one layout of an array to another."""

from functools import lru_cache

from skerry.layout import Dim, Layout, Spec
from skerry.layout.defaults import scattered
from skerry.layout.folding import must_fold
from skerry.layout.overlap import can_overlap
from skerry.plan.exchange import AllReduce, Exchange, Source, TreeGather
from skerry.plan.policy import Policy

Route = tuple[Exchange | AllReduce | TreeGather, ...]

_FEW_PEERS = 16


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

    def direct() -> Route:
        results = (Spec(target, dtype),)
        return (Exchange((Source.all_of(layout),), results, policy.floor, in_place=in_place),)

    folded = must_fold(source, target)
    if folded and source.shard_bytes <= policy.tiny:
        total = Spec(layout.with_partial(set(layout.partial) - set(folded)), dtype)
        tree = AllReduce(folded, str(layout.monoid), (total,))
        return (tree, *route(total, target, policy, in_place))
    if not all(can_overlap(a, b, None) for a, b in zip(layout.dims, target.dims, strict=True)):
        return by_way_of(layout.rebalanced())
    if folded:
        middle = scattered(layout, folded)
        if middle is target:
            return direct()
        if target.partial and (target.monoid != layout.monoid or {*folded} & {*target.partial}):
            return by_way_of(middle)
        return min(direct(), by_way_of(middle), key=lambda steps: sum(s.moved for s in steps))
    small = Spec(target, dtype).shard_bytes <= 4 * policy.tiny
    axes = _gathered(layout, target) if small else []
    if any(layout.mesh[axis] > policy.long_axis for axis in axes):
        return (TreeGather(tuple(sorted(axes)), layout, (Spec(target, dtype),)),)
    if len(axes) > 1 and layout.ways(axes) > _FEW_PEERS:
        return by_way_of(_less_split(layout, axes[-1]))
    return direct()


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
