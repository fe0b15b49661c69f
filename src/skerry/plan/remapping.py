"""Plans for operations that only move elements about, as index maps describe them."""

from collections.abc import Callable, Hashable
from functools import lru_cache
from typing import NamedTuple

from skerry.layout import Dim, Layout, Spec
from skerry.layout.defaults import default_layout
from skerry.layout.overlap import can_overlap
from skerry.plan.exchange import Exchange, Maps, Source
from skerry.plan.movement import resolved, route
from skerry.plan.plans import Plan
from skerry.plan.policy import Policy


class Remapping(NamedTuple):
    maps: tuple[Maps, ...]
    layouts: tuple[Layout, ...]
    onto: bool = False  # the elements are written over the last operand, which has no maps


@lru_cache(maxsize=4096)
def remap_plan(
    rule: Callable[..., Remapping], operands: tuple[Spec, ...], policy: Policy, *params: Hashable
) -> Plan:
    """The operands must share a dtype."""
    plan = Plan(rule.__name__, operands)
    slots = list(range(len(operands)))

    def move(index: int, layout: Layout) -> None:
        steps = route(plan.specs[slots[index]], layout, policy, in_place=False)
        slots[index] = plan.chain(steps, slots[index])

    # Moving elements commutes with every monoid, provided that all operands wait for the same.
    if len({(x.layout.partial, x.layout.monoid) for x in operands}) > 1:
        for index, x in enumerate(operands):
            move(index, resolved(x, policy))
    maps, layouts, onto = rule([plan.specs[slot] for slot in slots], *params)
    if onto and not layouts[0].plain:
        move(-1, _plain_where_needed(layouts[0], plan.specs[slots[0]].layout, maps[0]))
        layouts = (plan.specs[slots[-1]].layout,)
    dtype, target = operands[0].dtype, layouts[0]
    grown = target.size > max(x.layout.size for x in operands)
    if grown and target.largest == target.size and not target.partial:
        layouts = (default_layout(target.mesh, target.shape, dtype.itemsize, policy.shard_above),)
    for index, own in enumerate(maps):
        move(index, _plain_where_needed(plan.specs[slots[index]].layout, layouts[0], own))

    sources = tuple(Source(plan.specs[slot].layout, own) for slot, own in zip(slots, maps))
    first, *others = (
        Exchange(sources, (Spec(layout, dtype),), policy.floor, onto, in_place=True)
        for layout in layouts
    )
    # The first layout lines up with other arrays, so it is given up only for a real saving.
    worthwhile = first.moved - first.results[0].nbytes // 8
    step = next((other for other in others if other.moved < worthwhile), first)
    return plan.returning(plan.add(step, *slots))


def _plain_where_needed(layout: Layout, other: Layout, maps: Maps) -> Layout:
    return layout.with_dims(
        dim
        if dim.plain or can_overlap(dim, theirs, mapping)
        else Dim.balanced(dim.size, dim.axes, layout.mesh)
        for dim, theirs, mapping in zip(layout.dims, other.dims, maps, strict=True)
    )
