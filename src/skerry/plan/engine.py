"""The one engine. It lists a rule's candidates, drops those that break the memory bound, and takes
the cheapest."""

import itertools
import math
from collections.abc import Hashable, Iterable, Iterator, Sequence
from functools import cached_property, lru_cache
from typing import NamedTuple

from skerry.errors import PlanError
from skerry.layout import Layout, Spec
from skerry.layout.defaults import spread_dims
from skerry.plan.choices import Choice, choices
from skerry.plan.costs import price
from skerry.plan.grids import Grid, best_grid
from skerry.plan.kernel import Kernel
from skerry.plan.movement import Route, resolved, route
from skerry.plan.operation import Operands, Operation, Rule
from skerry.plan.plans import Decision, Offer, Offers, Plan
from skerry.plan.policy import Policy
from skerry.plan.steps import Compute
from skerry.plan.streaming import Stream, find_stream, streamed
from skerry.units import format_bytes

# The memory bound. A shard here is the largest of the operands' and the results'.
_ROOM_SHARDS = 0.5  # moved operands may take this much of a shard...
_ROOM_FLOORS = 4  # ...or this many of the policy's smallest buffers
_OVERSIZED = 2  # a large result may be this many times its even share, if it outgrows its operands
_TEMPORARY_SHARDS = 0.5  # a partial that is reduced at once outgrows them at this much of a shard
_SWOLLEN_SHARDS = 1.25  # and is a last resort at this much

# Charges on a result that lies badly, to be added to the price of moving.
_UNEVEN = 1.5  # a new result may be this many times its even share at no charge
_UNEVEN_PRICE = 1 / 8  # of its bytes, for each share beyond that
_FLAT = 1.25  # its shards may have this many times the best surface, if nothing need move
_SURFACE_PRICE = 8  # beyond that, it is charged this many halo exchanges of the excess
_DETOUR = 1.25  # a product's own grid is priced at this much more, for the copies that it makes
_NO_HALOS = 64  # a whole dimension this short is unlikely to be shifted along


class Cost(NamedTuple):
    """Compared in order, so the last two only break ties."""

    swollen: bool
    bytes: float
    moves_largest: bool = False
    uneven: bool = False  # its result's cuts


class Candidate:
    """One way to lay out an `Operation`, with what it would cost and whether it is allowed."""

    def __init__(
        self, operation: Operation, operands: Sequence[Spec], choice: Choice, policy: Policy
    ) -> None:
        self.operation, self.operands, self.policy = operation, operands, policy
        self.choice = choice

    @cached_property
    def routes(self) -> list[Route]:
        return [
            route(x, need.layout, self.policy) for x, need in zip(self.operands, self.choice.needs)
        ]

    @property
    def least_cost(self) -> Cost:
        """A bound that needs no routes, which are most of the time that planning takes."""
        return Cost(False, self.choice.least_moved)

    @cached_property
    def cost(self) -> Cost:
        mesh = self.operands[0].layout.mesh
        prices = [price(steps, mesh, self.policy) for steps in self.routes + self.put_off]
        if self.operation.kernel.accumulates and self._folds and (x := self.stream) and x.inner:
            for index in (k for k in x.sliced if x.label not in self.operation.inputs[k]):
                prices[index] *= x.panels
        sizes = [x.nbytes for x in (*self.operands, *self.choice.gives)]
        stays = any(size == max(sizes) and not own for size, own in zip(sizes, prices))
        moves_largest = self.operation.kernel.accumulates and not stays
        dims = self.choice.gives[0].layout.dims if any(prices) else ()
        uneven = any((dim.longest - 1) * dim.parts >= dim.size for dim in dims)
        return Cost(self._swollen, sum(prices) + self.misshapen, moves_largest, uneven)

    @property
    def put_off(self) -> list[Route]:
        """The reductions that partial results leave for later, and are charged for."""
        return [route(x, resolved(x, self.policy), self.policy) for x in self.choice.gives]

    @cached_property
    def objection(self) -> str | None:
        """Why this is not allowed, if it is not."""
        policy, out = self.policy, self.choice.gives[0]
        large = [x.nbytes > policy.large for x in (*self.operands, *self.choice.gives)]
        after = (*self.choice.needs, *(self.stream.results if self.stream else self.choice.gives))
        for index in self._too_large(after):
            if not (self.stream and index in self.stream.sliced):
                return _whole_array(after[index])
        is_oversized = self._oversized and out.shard_bytes > policy.allowance
        if is_oversized and not (self.stream and out.layout.partial):
            return f"each worker would hold {format_bytes(out.shard_bytes)} of the result"
        extra = sum(n for n, big in zip(self._copies, large) if big and n > policy.allowance)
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
        fold, too_large = self._folds, self._too_large(self.choice.needs)
        if not (fold or too_large or sum(self._copies) > self._room) or self.operation.kernel.view:
            return None
        operation, operands = self.operation, self.operands
        return find_stream(operation, operands, self.choice, fold, too_large, self.policy)

    @cached_property
    def _folds(self) -> bool:
        """Whether its result is a partial that is too large to keep."""
        is_partial = bool(self.choice.gives[0].layout.partial)
        return is_partial and (self._oversized or self._has_whole_result)

    def _too_large(self, arrays: Sequence[Spec]) -> list[int]:
        """Which of these operands, and then results, would be whole though nobody asked."""
        policy, operands = self.policy, self.operands
        limit = policy.large_beside(max(x.shard_bytes for x in operands))
        asked = any(x.nbytes > policy.large and _is_whole(x) for x in operands)
        return [
            index
            for index, x in enumerate(arrays)
            if x.nbytes > limit and _is_whole(x) and math.prod(x.layout.mesh) > 1
            if not (_is_whole(operands[index]) if index < len(operands) else asked)
        ]

    @property
    def _has_whole_result(self) -> bool:
        return len(self.operands) in self._too_large((*self.choice.needs, self.choice.gives[0]))

    @property
    def way(self) -> str:
        if not self.stream:
            return "labels"
        if self.stream.inner:
            return "nested panels"
        if self.stream.results != self.choice.gives:
            return "folding panels"
        return "mapped panels" if self.stream.label in self.operation.mapped else "reduced panels"

    def plan(self) -> Plan:
        plan = self._steps()
        plan.origin = self.operation
        return plan

    def _steps(self) -> Plan:
        if self.stream:
            return streamed(self.operation, self.operands, self.choice, self.stream, self.policy)
        plan = Plan(self.operation.name, self.operands)
        slots = [plan.chain(steps, slot) for slot, steps in enumerate(self.routes)]
        first = plan.add(
            Compute(self._replacing or self.operation.kernel, self.choice.gives), *slots
        )
        return plan.returning(*range(first, first + len(self.choice.gives)))

    @cached_property
    def _moved(self) -> list[int]:
        """The memory that moving each operand takes. A view's operand becomes its result."""
        if self.operation.kernel.view:
            return [0] * len(self.routes)
        return [max((step.holds[0] for step in steps), default=0) for steps in self.routes]

    @cached_property
    def _replacing(self) -> Kernel | None:
        """A kernel whose results take the place of the largest moved operand, if that is needed,
        and is enough, to do without panels."""
        moved = self._moved
        if not sum(moved) - max(moved) <= self._room < sum(moved) or self._oversized:
            return None
        need = self.choice.needs[place := moved.index(max(moved))]
        if max(moved) != need.shard_bytes or _is_whole(need):
            return None
        return self.operation.kernel.replacing(place, self.choice.needs, self.choice.gives)

    @cached_property
    def _copies(self) -> list[int]:
        """What moving each operand adds to the memory of the results."""
        copies = list(self._moved)
        if self._replacing:
            copies[copies.index(max(copies))] = 0
        return copies

    @cached_property
    def _room(self) -> int:
        shard = max(x.shard_bytes for x in (*self.operands, *self.choice.gives))
        return max(int(_ROOM_SHARDS * shard), _ROOM_FLOORS * self.policy.floor)

    @cached_property
    def _even(self) -> Layout:
        """The result, spread as well as its labels allow."""
        labels, (layout, _) = self.operation.outputs[0], self.choice.gives[0]
        sizes = [size for label, size in zip(labels, layout.shape) if label is not None]
        spread = iter(spread_dims(layout.mesh, range(len(layout.mesh)), sizes))
        dims = [dim if label is None else next(spread) for label, dim in zip(labels, layout.dims)]
        return Layout(layout.mesh, dims)

    @cached_property
    def _oversized(self) -> bool:
        layout = self.choice.gives[0].layout
        share = _TEMPORARY_SHARDS if self.operation.reduced_at_once else 1
        return (
            self.choice.gives[0].nbytes > self.policy.large
            and layout.largest > share * max(x.layout.largest for x in self.operands)
            and layout.largest > _OVERSIZED * self._even.largest
        )

    @property
    def _swollen(self) -> bool:
        """Whether its result would be a temporary partial that is larger than any shard."""
        out = self.choice.gives[0]
        if not (self.operation.reduced_at_once and out.layout.partial):
            return False
        if self._oversized or self._has_whole_result:  # each panel is one more pass over a file
            return self.operation.kernel.moves_any
        shard = max(self._even.largest, *(x.layout.largest for x in self.operands))
        return out.nbytes > self.policy.large and out.layout.largest > _SWOLLEN_SHARDS * shard

    @cached_property
    def misshapen(self) -> float:
        """A charge on a result that outgrows its operands and lies worse than a new array would.

        Later operations inherit its layout, so it is worth moving small operands to get it right.
        """
        out = self.choice.gives[0]
        grown = out.layout.size > max(x.layout.size for x in self.operands)
        if not grown or out.nbytes <= self.policy.shard_above:
            return 0
        charge = max(0, out.layout.largest / self._even.largest - _UNEVEN) * _UNEVEN_PRICE
        if self.operation.reduced:
            return charge * out.nbytes
        moves = any(step.moved for steps in self.routes for step in steps)
        if _surface(out.layout) > (1 if moves else _FLAT) * _surface(self._even):
            charge += _SURFACE_PRICE * (_surface(out.layout) - _surface(self._even))
        # If something moves in any case, it is worth a few rounds to lie just as new arrays do.
        is_apart = moves and out.layout is not self._even
        return charge * out.nbytes + is_apart * math.prod(out.layout.mesh) * self.policy.tiny


class Prepared:
    """A plan that a rule has laid out itself, with what it would cost and whether it is allowed."""

    def __init__(self, plan: Plan, policy: Policy) -> None:
        self._plan, self._policy, self.way = plan, policy, plan.name
        self.least_cost = Cost(False, plan.moved + plan.charge)

    @cached_property
    def cost(self) -> Cost:
        plan = self._plan
        steps, mesh = [call.step for call in plan.calls], plan.specs[0].layout.mesh
        return Cost(False, price(steps, mesh, self._policy) + plan.charge)

    @cached_property
    def objection(self) -> str | None:
        plan, policy = self._plan, self._policy
        operands = plan.specs[: plan.arity]
        if plan.asked or not operands or math.prod(operands[0].layout.mesh) == 1:
            return None
        if any(x.nbytes > policy.large and _is_whole(x) for x in operands):
            return None
        limit = max(policy.large, *(x.shard_bytes for x in operands))
        # What is whole only because the other shards are empty was gathered by nobody.
        made = (x for step, *_ in plan.calls if not step.view for x in step.results)
        copied = (x for x in made if x.nbytes > limit and all(d.parts == 1 for d in x.layout.dims))
        return next(map(_whole_array, copied), None)

    def plan(self) -> Plan:
        return self._plan


class OnGrid:
    """A product on a grid of its own. Its steps are many, so it is priced without them."""

    way, objection = "grid panels", None

    def __init__(self, grid: Grid) -> None:
        self.grid, ranks = grid, math.prod(grid.result.layout.mesh)
        self.least_cost = self.cost = Cost(False, _DETOUR * ranks * grid.load.price(grid.policy))

    def plan(self) -> Plan:
        plan = self.grid.plan()
        plan.origin = self.grid.operation
        return plan


Option = Candidate | OnGrid | Prepared


def candidates(
    operation: Operation, operands: Sequence[Spec], policy: Policy
) -> Iterator[Candidate | OnGrid]:
    for choice in choices(operation, operands, policy):
        yield Candidate(operation, operands, choice, policy)
    if grid := best_grid(operation, operands, policy):
        yield OnGrid(grid)


@lru_cache(maxsize=16384)
def plan_for(rule: Rule, operands: Operands, policy: Policy, *params: Hashable) -> Plan:
    """The cheapest legal candidate of the first of the rule's offers that has one. If none
    has, they are judged again, and middle-sized arrays may then be whole."""
    returned: Offers = rule(operands, policy, *params)
    offers, again = itertools.tee(returned if isinstance(returned, Iterator) else [returned])
    refused: list[Option] = []
    best, legal = _choose(offers, operands, policy, refused)
    if best is None:
        best, legal = _choose(again, operands, policy.lenient, refused := [])
    if best is None:
        nearest = min(refused, key=lambda c: c.cost)
        name = nearest.operation.name if isinstance(nearest, Candidate) else rule.__name__
        raise PlanError(
            f"{name} of {' and '.join(map(repr, operands))} has no plan within the "
            f"memory bound: at best, {nearest.objection}. {_advice(operands, policy)}"
        )
    plan = best.plan()
    plan.decisions += (Decision(rule.__name__, best.way, legal),)
    return plan


def _advice(operands: Operands, policy: Policy) -> str:
    if not any(x.nbytes > policy.large for x in operands):  # so replicating them asks for nothing
        return "Ask for a smaller result, or use a mesh of one worker"
    return (
        f"If that is what you want, first redistribute the operands to Replicate() on every mesh "
        f"axis. Each worker then needs {format_bytes(sum(x.nbytes for x in operands))} for them, "
        f"besides room for the work, so raise memory_limit if need be"
    )


def _choose(
    offers: Iterable[Offer], operands: Operands, policy: Policy, refused: list[Option]
) -> tuple[Option | None, int]:
    """With it comes how many were legal, if the policy forces one."""
    groups = (_candidates_of(offer, operands, policy) for offer in offers)
    if policy.forced is None:
        return next(filter(None, (_cheapest(group, refused) for group in groups)), None), 0
    legal: list[Option] = []
    for candidate in itertools.chain(*groups):
        (refused if candidate.objection else legal).append(candidate)
    return legal[policy.forced % len(legal)] if legal else None, len(legal)


def _candidates_of(offer: Offer, operands: Operands, policy: Policy) -> Iterable[Option]:
    if isinstance(offer, Operation):  # forcing changes no route, so their caches are shared
        return candidates(offer, operands, policy._replace(forced=None))
    return [Prepared(plan, policy) for plan in (offer if isinstance(offer, list) else [offer])]


def _cheapest(group: Iterable[Option], refused: list[Option]) -> Option | None:
    """Of those that tie, the first wins."""
    best = None
    for candidate in group:
        if best is not None and (candidate.least_cost >= best.cost or candidate.cost >= best.cost):
            continue
        if candidate.objection:
            refused.append(candidate)
            continue
        best = candidate
        if isinstance(best, Candidate) and not any(best.cost):
            break
    return best


def _whole_array(x: Spec) -> str:
    return f"it would put a whole array of {format_bytes(x.nbytes)} on one worker"


def _is_whole(x: Spec) -> bool:
    return x.layout.largest == x.layout.size


def _surface(layout: Layout) -> float:
    """The share of a shard that lies on its faces."""
    return sum(1 / dim.longest for dim in layout.dims if dim.size > _NO_HALOS or dim.parts > 1)
