"""Plans for operations that only move elements about, as index maps describe them."""

import functools
from collections.abc import Callable, Hashable
from typing import NamedTuple

from skerry.layout import Layout, Spec
from skerry.layout.defaults import default_layout
from skerry.layout.overlap import can_overlap
from skerry.plan.builder import PlanBuilder
from skerry.plan.exchange import Exchange, Maps, Source
from skerry.plan.movement import resolved
from skerry.plan.operation import Operands, Rule, rule
from skerry.plan.plans import Plan
from skerry.plan.policy import Policy

_WORTHWHILE = 8  # a saving counts if it is over this fraction of the result


class Remapping(NamedTuple):
    maps: tuple[Maps, ...]
    layouts: tuple[Layout, ...]
    onto: bool = False  # the elements are written over the last operand, which has no maps


def index_map(describe: Callable[..., Remapping]) -> Rule:
    """Register the rule for which `describe(operands, *params)` says where each element goes."""

    @functools.wraps(describe)
    def offers(operands: Operands, policy: Policy, *params: Hashable) -> list[Plan]:
        plan = PlanBuilder(describe.__name__, operands, policy)
        return remapped(plan, list(range(len(operands))), describe, *params)

    return rule(offers)


def remapped(
    plan: PlanBuilder, slots: list[int], describe: Callable[..., Remapping], *params: Hashable
) -> list[Plan]:
    """`plan` finished by one exchange, for each layout of its result. `slots` share a dtype."""
    policy, operands = plan.policy, [plan.specs[slot] for slot in slots]

    def move(index: int, layout: Layout) -> None:
        slots[index] = plan.redistribute(slots[index], layout)

    # Moving elements commutes with every monoid, provided that all operands wait for the same.
    if len({(x.layout.partial, x.layout.monoid) for x in operands}) > 1:
        for index, x in enumerate(operands):
            move(index, resolved(x, policy))
    maps, layouts, onto = describe([plan.specs[slot] for slot in slots], *params)
    if onto and not layouts[0].plain:
        move(-1, _plain_where_needed(layouts[0], plan.layout(slots[0]), maps[0]))
        layouts = (plan.layout(slots[-1]),)
    dtype, target = operands[0].dtype, layouts[0]
    grown = target.size > max(x.layout.size for x in operands)
    if grown and target.largest == target.size and not target.partial:
        layouts = (default_layout(target.mesh, target.shape, dtype.itemsize, policy.shard_above),)
    for index, mapped in enumerate(maps):
        move(index, _plain_where_needed(plan.layout(slots[index]), layouts[0], mapped))

    if onto and len(maps) == 1 and plan.layout(slots[0]).shape == target.shape:
        # No element of the target is left, so neither its memory nor an error in it is needed.
        slots, onto = slots[:1], False
    sources = tuple(Source(plan.layout(slot), mapped) for slot, mapped in zip(slots, maps))
    plans: list[Plan] = []
    for layout in layouts:
        result, finished = Spec(layout, dtype), plan.fork()
        step = Exchange(sources, (result,), policy.floor, onto, in_place=True)
        # The first layout lines up with other arrays, so it is given up only for a real saving.
        finished.charge = result.nbytes // _WORTHWHILE if plans else 0
        plans.append(finished.returning(finished.add(step, *slots)))
    return plans


def _plain_where_needed(layout: Layout, other: Layout, maps: Maps) -> Layout:
    sides = enumerate(zip(layout.dims, other.dims, maps, strict=True))
    return layout.made_plain([d for d, side in sides if not can_overlap(*side)])
