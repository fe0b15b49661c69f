"""A plan: a short program of steps that turns an operation's operands into its results."""

from collections.abc import Iterable, Iterator, Sequence
from functools import cached_property
from typing import NamedTuple, Self

from skerry.layout import Spec
from skerry.plan.operation import Operation
from skerry.plan.stages import is_streamed
from skerry.plan.steps import Compute, Step


class Call(NamedTuple):
    step: Step
    operands: tuple[int, ...]  # slots


class Decision(NamedTuple):
    """What the engine made of one rule's offers."""

    rule: str
    way: str  # the kind of candidate that it took
    legal: int  # how many it could have taken. It counts them only for the rule checker


class Plan:
    """Values live in numbered slots: the operands first, then each call's results in turn."""

    origin: Operation | None = None  # set if the engine chose it by reading labels
    decisions: tuple[Decision, ...] = ()  # for its own rule, and those whose plans it includes
    charge = 0  # bytes that count against it, beyond those that it moves
    asked = False  # the caller named its layouts, so the engine does not bound them

    def __init__(self, name: str, operands: Sequence[Spec]) -> None:
        self.name = name
        self.arity = len(operands)
        self.specs = list(operands)
        self.calls: list[Call] = []
        self.results: Sequence[int] = ()

    def add(self, step: Step, *operands: int) -> int:
        """Append a call, and return the slot of its first result."""
        self.calls.append(Call(step, operands))
        self.specs += step.results
        return len(self.specs) - len(step.results)

    def chain(self, steps: Iterable[Step], slot: int) -> int:
        """Pass a value through `steps`."""
        for step in steps:
            slot = self.add(step, slot)
        return slot

    def include(self, other: "Plan", *operands: int) -> list[int]:
        """Append another plan's calls, and return the slots of its results."""
        slots, self.decisions = list(operands), self.decisions + other.decisions
        for step, theirs in other.calls:
            first = self.add(step, *(slots[slot] for slot in theirs))
            slots += range(first, first + len(step.results))
        return [slots[slot] for slot in other.results]

    def fork(self) -> Self:
        """A copy, to be finished in another way."""
        clone = object.__new__(type(self))
        vars(clone).update(vars(self), specs=list(self.specs), calls=list(self.calls))
        return clone

    def returning(self, *slots: int) -> Self:
        self.results = slots
        return self

    @cached_property
    def least_memory(self) -> tuple[int, Step]:
        """What one worker needs under any schedule, and the step that needs it."""
        needs = [
            (_least_results(step) + step.scratch, step)
            for step, operands in self.calls
            if not is_streamed(step, tuple(self.specs[slot] for slot in operands))
        ]
        return max(needs, key=lambda need: need[0], default=(0, Step()))

    @cached_property
    def is_foreign(self) -> bool:
        """Whether it runs the user's own code."""
        return any(call.step.foreign for call in self.calls)

    @property
    def kernels(self) -> list[object]:
        return [step.kernel for step, _ in self.calls if isinstance(step, Compute)]

    @property
    def moved(self) -> int:
        return sum(call.step.moved for call in self.calls)

    def __str__(self) -> str:
        operands = ", ".join(map(repr, self.specs[: self.arity]))
        results = ", ".join(repr(self.specs[slot]) for slot in self.results)
        moves = dict.fromkeys(call.step.name for call in self.calls if call.step.moved)
        return f"{self.name}: {operands} -> {results}" + "".join(f", {name}" for name in moves)


def _least_results(step: Step) -> int:
    sizes = [x.shard_bytes for x in step.results]
    can_drop_some = type(step) is Compute and step.kernel.giving(0) is not None
    return min(sizes) if can_drop_some else sum(sizes)


# One way to run an operation. An `Operation` stands for every layout that its labels allow, and the
# plans in a list compete on cost.
Offer = Operation | Plan | list[Plan]
# A rule yields its offers in order of preference. A later one is used only if no earlier is legal.
Offers = Offer | Iterator[Offer]
