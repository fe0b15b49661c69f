"""Reads a signature rule: drops the choices that break the memory bound, and takes the cheapest."""

import math
from collections.abc import Hashable, Iterator, Sequence
from functools import cached_property, lru_cache
from typing import NamedTuple

from skerry.errors import PlanError
from skerry.layout import Layout, Spec
from skerry.layout.defaults import spread_dims
from skerry.plan.choices import Choice, choices
from skerry.plan.movement import Route, resolved, route
from skerry.plan.operation import Operation, Rule
from skerry.plan.plans import Plan
from skerry.plan.policy import Policy
from skerry.plan.steps import Compute
from skerry.plan.streaming import Stream, find_stream, streamed
from skerry.units import KiB, format_bytes

_LATENCY = 2 * KiB  # what starting a collective costs each worker, as bytes


class Cost(NamedTuple):
    """Compared in order."""

    swollen: bool
    moves_largest: bool
    bytes: float


class Candidate:
    """A choice, with what it would cost and whether it is allowed."""

    def __init__(
        self, operation: Operation, operands: Sequence[Spec], choice: Choice, policy: Policy
    ) -> None:
        self.operation, self.operands, self.policy = operation, operands, policy
        self.needs, self.gives = self.choice = choice
        self.routes = [route(x, need.layout, policy) for x, need in zip(operands, self.needs)]

    @cached_property
    def cost(self) -> Cost:
        prices = [_price(steps) for steps in self.routes + self.put_off]
        sizes = [x.nbytes for x in (*self.operands, *self.gives)]
        largest = max(sizes)
        stays = (
            not self.operation.kernel.accumulates
            or largest <= self.policy.floor
            or sizes[0] == sizes[1] == largest > sizes[-1]  # as in `x @ x.T`, they tie
            or any(size == largest and not price for size, price in zip(sizes, prices))
        )
        return Cost(self._swollen, not stays, sum(prices) + self.misshapen)

    @property
    def put_off(self) -> list[Route]:
        """The reductions that partial results leave for later, and are charged for."""
        return [route(x, resolved(x, self.policy), self.policy) for x in self.gives]

    @cached_property
    def objection(self) -> str | None:
        """Why this is not allowed, if it is not."""
        policy, out = self.policy, self.gives[0]
        large = [x.nbytes > policy.large for x in (*self.operands, *self.gives)]
        asked = any(big and _is_whole(x) for big, x in zip(large, self.operands))
        after = (*self.needs, *(self.stream.results if self.stream else self.gives))
        for index, x in enumerate(after):
            was = _is_whole(self.operands[index]) if index < len(self.operands) else asked
            gathered = _is_whole(x) and not (self.stream and index in self.stream.sliced)
            if large[index] and gathered and not was and math.prod(x.layout.mesh) > 1:
                return f"it would put a whole array of {format_bytes(x.nbytes)} on one worker"
        if self._oversized and not (self.stream and out.layout.partial):
            return f"each worker would hold {format_bytes(out.shard_bytes)} of the result"
        extra = sum(held for held, big in zip(self._copies, large) if big)
        if extra > self._room and not self.stream:
            return f"each worker would hold {format_bytes(extra)} of moved operands"
        if (
            not self.operation.kernel.view
            and out.shard_bytes > policy.floor
            and out.layout.largest >= policy.lopsided * out.layout.rebalanced().largest
        ):
            return "its result would be lopsided"
        return None

    @cached_property
    def stream(self) -> Stream | None:
        """How to work in panels, if the moved operands or the result would take too much room."""
        fold = self._oversized and bool(self.gives[0].layout.partial)
        if (not fold and sum(self._copies) <= self._room) or self.operation.kernel.view:
            return None
        return find_stream(self.operation, self.operands, self.choice, fold, self.policy)

    def plan(self) -> Plan:
        if self.stream:
            return streamed(self.operation, self.operands, self.choice, self.stream, self.policy)
        plan = Plan(self.operation.name, self.operands)
        slots = [plan.chain(steps, slot) for slot, steps in enumerate(self.routes)]
        kernel, x = self.operation.kernel, self.needs[0]
        large = x.shard_bytes >= max(3 * self.policy.floor, 8 * self.gives[0].shard_bytes)
        sweep = x.layout if kernel.reduces and large else None
        first = plan.add(Compute(kernel, self.gives, sweep), *slots)
        return plan.returning(*range(first, first + len(self.gives)))

    @cached_property
    def _copies(self) -> list[int]:
        """The memory that moving each operand takes. A view's operand becomes its result."""
        if self.operation.kernel.view:
            return [0] * len(self.routes)
        return [max((step.holds[0] for step in steps), default=0) for steps in self.routes]

    @cached_property
    def _room(self) -> int:
        shard = max(x.shard_bytes for x in (*self.operands, *self.gives))
        return max(shard // 2, 4 * self.policy.floor)

    @cached_property
    def _even(self) -> Layout:
        """The result, spread as well as its labels allow."""
        labels, (layout, _) = self.operation.outputs[0], self.gives[0]
        sizes = [size for label, size in zip(labels, layout.shape) if label is not None]
        spread = iter(spread_dims(layout.mesh, range(len(layout.mesh)), sizes))
        dims = [dim if label is None else next(spread) for label, dim in zip(labels, layout.dims)]
        return Layout(layout.mesh, dims)

    @cached_property
    def _oversized(self) -> bool:
        layout, share = self.gives[0].layout, 0.5 if self.operation.reduced_at_once else 1
        return (
            self.gives[0].nbytes > self.policy.large
            and layout.largest > share * max(x.layout.largest for x in self.operands)
            and layout.largest > 2 * self._even.largest
        )

    @property
    def _swollen(self) -> bool:
        """Whether its result would be a temporary partial that is larger than any shard."""
        out = self.gives[0]
        if not (self.operation.reduced_at_once and out.layout.partial) or self._oversized:
            return False
        shard = max(self._even.largest, *(x.layout.largest for x in self.operands))
        return out.nbytes > self.policy.large and out.layout.largest > 1.25 * shard

    @cached_property
    def misshapen(self) -> float:
        """A charge on a result that outgrows its operands and lies worse than a new array would.

        Later operations inherit its layout, so it is worth moving small operands to get it right.
        """
        out = self.gives[0]
        grown = out.layout.size > max(x.layout.size for x in self.operands)
        if not grown or out.nbytes <= self.policy.shard_above:
            return 0
        charge = max(0, out.layout.largest / self._even.largest - 1.5) / 8
        if not self.operation.reduced and _surface(out.layout) > 1.25 * _surface(self._even):
            charge += 8 * (_surface(out.layout) - _surface(self._even))
        return charge * out.nbytes


def candidates(
    operation: Operation, operands: Sequence[Spec], policy: Policy
) -> Iterator[Candidate]:
    return (Candidate(operation, operands, c, policy) for c in choices(operation, operands))


@lru_cache(maxsize=4096)
def plan_for(rule: Rule, operands: tuple[Spec, ...], policy: Policy, *params: Hashable) -> Plan:
    operation = rule(operands, *params)
    best: Candidate | None = None
    refused: list[Candidate] = []
    for candidate in candidates(operation, operands, policy):
        if best is not None and candidate.cost >= best.cost:
            continue
        if candidate.objection:
            refused.append(candidate)
            continue
        best = candidate
        if best.cost == (False, False, 0):
            break
    if best is None:
        raise PlanError(
            f"{operation.name} of {' and '.join(map(repr, operands))} has no plan within the "
            f"memory bound: at best, {min(refused, key=lambda c: c.cost).objection}. If that is "
            f"what you want, first redistribute the operands to Replicate() on every mesh axis"
        )
    plan = best.plan()
    plan.origin = operation
    return plan


def _price(steps: Route) -> float:
    """Midway between the bytes moved and what they would be if all got as much as the busiest."""
    return sum(
        (step.moved + math.prod(step.results[0].layout.mesh) * (step.most_received + _LATENCY)) / 2
        for step in steps
        if step.moved
    )


def _is_whole(x: Spec) -> bool:
    return x.layout.largest == x.layout.size


def _surface(layout: Layout) -> float:
    """The share of a shard that lies on its faces."""
    return sum(1 / dim.longest for dim in layout.dims if dim.size > 64 or dim.parts > 1)
