"""Moving an array to another layout, without changing its elements."""

import dataclasses
import itertools
from collections.abc import Sequence

import numpy as np

from skerry.layout import MONOIDS, Dim, Layout, Placement, Spec
from skerry.layout.defaults import default_layout
from skerry.plan import Operands, Plan, PlanBuilder, Policy, rule
from skerry.plan.exchange import AllReduce, maps_along
from skerry.plan.kernel import Shape
from skerry.plan.remapping import Remapping, remapped
from skerry.plan.views import Reshape

Placements = Sequence[Placement] | None


def layout_for(
    mesh: Shape, policy: Policy, shape: Shape, dtype: np.dtype, placements: Placements
) -> Layout:
    """The layout that a user's `placements` name, or else the default."""
    if placements is None:
        return default_layout(mesh, shape, dtype.itemsize, policy.shard_above)
    layout = Layout.of(mesh, shape, placements)
    if layout.monoid and dtype.kind not in MONOIDS[layout.monoid].kinds:
        able = [repr(name) for name, monoid in MONOIDS.items() if dtype.kind in monoid.kinds]
        raise ValueError(
            f"an array of {dtype} cannot be made Partial({layout.monoid!r}) without changing its "
            f"values; cast it, or use one of {', '.join(able)}"
        )
    return layout


@rule
def redistribution(operands: Operands, policy: Policy, layout: Layout) -> Plan:
    """redistribute, and `placements=`."""
    plan = PlanBuilder("redistribute", operands, policy, asked=True)
    return plan.returning(plan.redistribute(0, layout))


@rule
def alignment(operands: Operands, policy: Policy, layout: Layout) -> Plan:
    """Moves an array to where another lies. What is already on the right worker is not copied."""
    plan = PlanBuilder("align", operands, policy, asked=True)
    return plan.returning(plan.align(0, layout))


@rule
def slab_alignment(
    operands: Operands, policy: Policy, layout: Layout, axis: int, runs: tuple[range, ...]
) -> list[Plan]:
    """Gives each worker only one of `runs`, along one axis, of its shard in a plain `layout`."""
    remapping = slab_of(layout, axis, runs)
    return remapped(PlanBuilder("align", operands, policy, asked=True), [0], lambda _: remapping)


def slab_of(layout: Layout, axis: int, runs: Sequence[range]) -> Remapping:
    """There is a run of the array's own indices for each part of that dimension."""
    cuts = list(itertools.accumulate(map(len, runs), initial=0))
    maps = maps_along(layout, axis, zip(runs, map(range, cuts, cuts[1:])))
    return Remapping((maps,), (layout.with_dim(axis, Dim.cut(layout.dims[axis].axes, cuts)),))


@rule
def resolution(operands: Operands, policy: Policy) -> Plan:
    """Reduces a partial, for an operation that reads it more than once."""
    plan = PlanBuilder("resolve", operands, policy, asked=True)
    return plan.returning(plan.resolve(0))


@rule
def beside(operands: Operands, policy: Policy, dims: tuple[int, ...]) -> Plan:
    """Cuts the first operand as `dims` of the second are cut. The second is not read."""
    plan, like = PlanBuilder("align", operands, policy, asked=True), operands[1].layout
    return plan.returning(plan.align(0, Layout(like.mesh, (like.dims[d] for d in dims))))


@rule
def spreading(operands: Operands, policy: Policy) -> Plan:
    """Broadcasts the first operand to lie as the second does. The second is not read."""
    plan = PlanBuilder("spread", operands, policy, asked=True)
    return plan.returning(plan.broadcast(0, operands[1].layout.with_partial(())))


@rule
def readable(operands: Operands, policy: Policy) -> Plan:
    """to_numpy: reduced, and with a dimension for each factor, which moves nothing. A tiny total
    need not come back down the tree to be read."""
    plan = PlanBuilder("read", operands, policy, asked=True)
    slot = plan.resolve(0)
    if not (layout := plan.layout(slot)).plain:
        factors = (Dim([factor]) for dim in layout.dims for factor in dim.factors)
        slot = plan.compute(Reshape(), [slot], Spec(layout.with_dims(factors), operands[0].dtype))
    elif plan.calls and isinstance(tree := plan.calls[-1].step, AllReduce):
        plan.calls[-1] = plan.calls[-1]._replace(step=dataclasses.replace(tree, to_all=False))
    return plan.returning(slot)
