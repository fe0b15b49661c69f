"""A plan: a short program of steps that turns an operation's operands into its results."""

import copy
from collections.abc import Iterable, Iterator, Sequence
from functools import cached_property
from typing import NamedTuple, Self

from skerry.layout import Spec
from skerry.plan.operation import Operation
from skerry.plan.steps import Compute, Step


class Call(NamedTuple):
    step: Step
    operands: tuple[int, ...]  # slots
    spends: bool  # the last operand is the plan's own, and its memory passes to the result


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

    def add(self, step: Step, *operands: int, spends: bool = False) -> int:
        """Append a call, and return the slot of its first result."""
        self.calls.append(Call(step, operands, spends))
        self.specs += step.results
        return len(self.specs) - len(step.results)

    def chain(self, steps: Iterable[Step], slot: int, spends: bool = False) -> int:
        """Pass a value through `steps`, each of which uses up what the one before it made."""
        for step in steps:
            slot, spends = (
                self.add(step, slot, spends=spends and not (step.view or step.lazy)),
                True,
            )
        return slot

    def include(self, other: "Plan", *operands: int) -> list[int]:
        """Append another plan's calls, and return the slots of its results."""
        slots, self.decisions = list(operands), self.decisions + other.decisions
        for step, own, spends in other.calls:
            first = self.add(step, *(slots[slot] for slot in own), spends=spends)
            slots += range(first, first + len(step.results))
        return [slots[slot] for slot in other.results]

    def fork(self) -> Self:
        """A copy, to be finished in another way."""
        found = copy.copy(self)
        found.specs, found.calls = list(self.specs), list(self.calls)
        return found

    def returning(self, *slots: int) -> Self:
        self.results = slots
        return self

    @cached_property
    def only_step(self) -> Step | None:
        """Most plans are one kernel on the operands as they lie, which needs no slots."""
        if len(self.calls) != 1 or type(self.calls[0].step) is not Compute:
            return None
        step, operands, spends = self.calls[0]
        slots = (*operands, *self.results)
        return step if not spends and slots == tuple(range(len(self.specs))) else None

    @cached_property
    def finished_after(self) -> list[list[int]]:
        """For each call, the slots that nothing later needs."""
        last = {slot: index for index, call in enumerate(self.calls) for slot in call.operands}
        finished: list[list[int]] = [[] for _ in self.calls]
        for slot, index in last.items():
            if slot not in self.results:
                finished[index].append(slot)
        return finished

    @property
    def moved(self) -> int:
        return sum(call.step.moved for call in self.calls)

    def __str__(self) -> str:
        operands = ", ".join(map(repr, self.specs[: self.arity]))
        results = ", ".join(repr(self.specs[slot]) for slot in self.results)
        moves = dict.fromkeys(call.step.name for call in self.calls if call.step.moved)
        return f"{self.name}: {operands} -> {results}" + "".join(f", {name}" for name in moves)


# One way to run an operation. An `Operation` stands for every layout that its labels allow, and the
# plans in a list compete on cost.
Offer = Operation | Plan | list[Plan]
# A rule yields its offers in order of preference. A later one is used only if no earlier is legal.
Offers = Offer | Iterator[Offer]
