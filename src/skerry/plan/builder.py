"""How a rule lays out a plan itself, when labels cannot describe its operation."""

from collections.abc import Hashable, Sequence
from typing import Any

from skerry.layout import Dim, Layout, Spec
from skerry.plan.engine import plan_for
from skerry.plan.kernel import Kernel
from skerry.plan.movement import resolved, route
from skerry.plan.operation import Rule
from skerry.plan.plans import Plan
from skerry.plan.policy import Policy
from skerry.plan.steps import Compute, Task
from skerry.plan.views import Broadcast


class PlanBuilder(Plan):
    """Each method appends some steps. It takes its operands' slots, and gives its results'."""

    def __init__(self, name: str, operands: Sequence[Spec], policy: Policy, asked: bool = False):
        super().__init__(name, operands)
        self.policy, self.asked = policy, asked

    def layout(self, slot: int) -> Layout:
        return self.specs[slot].layout

    def align(self, slot: int, layout: Layout) -> int:
        """What is already on the right worker is not copied."""
        return self.chain(self._route(slot, layout, in_place=True), slot)

    def redistribute(self, slot: int, layout: Layout) -> int:
        """If anything changes, the result keeps none of the operand's memory alive."""
        return self.chain(self._route(slot, layout, in_place=False), slot)

    def resolve(self, slot: int) -> int:
        """Do any pending reduction."""
        x = self.specs[slot]
        return self.align(slot, resolved(x, self.policy)) if x.layout.partial else slot

    def fit(self, slot: int, layout: Layout) -> int:
        """Place a value so that each of its shards broadcasts to the shard of `layout`."""
        shape = self.specs[slot].shape
        sides = zip(layout.dims[len(layout.dims) - len(shape) :], shape, strict=True)
        dims = (dim if dim.size == size else Dim.whole(1) for dim, size in sides)
        return self.align(slot, Layout(layout.mesh, dims))

    def broadcast(self, slot: int, layout: Layout) -> int:
        """Repeat a value to fill `layout`, which has as many dimensions and no partial."""
        result = Spec(layout, self.specs[slot].dtype)
        return self.compute(Broadcast(), [self.fit(slot, layout)], result)

    def compute(self, kernel: Kernel, slots: Sequence[int], *results: Spec) -> int:
        """Run a kernel on the operands as they lie. Further results follow the first's slot."""
        return self.add(Compute(kernel, results), *slots)

    def task(self, function: Any, slots: Sequence[int], *results: Spec, **traits: Any) -> int:
        """Run a `Task` with these `traits`: an algorithm in which the data, and not the layouts,
        decides who sends what. So the bytes `moved` are only the most that it could send.

        `function` depends on its fields and operands alone, so that it can be replayed. If it sends
        it must never raise, since its peers would wait for it: have the operands checked first.
        """
        is_bound = bool(traits.get("moved"))
        return self.add(Task(function, results, moved_is_bound=is_bound, **traits), *slots)

    def apply(self, rule: Rule, slots: Sequence[int], *params: Hashable) -> int:
        """Run another rule, of one result."""
        operands = tuple(self.specs[slot] for slot in slots)
        (result,) = self.include(plan_for(rule, operands, self.policy, *params), *slots)
        return result

    def _route(self, slot: int, layout: Layout, in_place: bool) -> Any:
        return route(self.specs[slot], layout, self.policy._replace(forced=None), in_place)
