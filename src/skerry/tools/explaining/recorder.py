"""A dry run's program that notes which of the user's operations each instruction belongs to."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any

from skerry.driver.program import Program
from skerry.driver.stream.ledger import Ledger
from skerry.driver.stream.outbox import Outbox, Pending
from skerry.driver.value import Value
from skerry.layout import Spec
from skerry.plan.plans import Plan
from skerry.plan.policy import Policy
from skerry.plan.steps import Step, Store


class ValueRead(BaseException):
    """The function wants a value, and there is none. Its own handlers must not swallow this."""


@dataclass(eq=False)
class Entry:
    """One call of the user's."""

    name: str
    policy: Policy
    operands: list[Spec]
    results: list[Spec] = field(default_factory=list)
    site: int = 0
    collectives: dict[str, int] = field(default_factory=dict)  # the bytes that each moves
    peak_bytes: int = 0  # on one worker, with everything else that is alive
    fused: bool = False  # its result is worked out within later operations, and never stored
    upper_bound: bool = False
    plans: list[Plan] = field(default_factory=list)  # those that won against others

    @property
    def bytes_moved(self) -> int:
        return sum(self.collectives.values())


class Recorder(Program):
    """Instructions are counted as they would be sent, when fusion has had its last word."""

    def __init__(self, like: Program) -> None:
        super().__init__(like.mesh, like.policy, Ledger(None), like._fusion.enabled)
        self.entry: Entry | None = None
        self._issued_by: dict[int, tuple[Pending, Entry]] = {}
        self._made_by: dict[int, Entry] = {}

    def new_id(self) -> int:
        self._next_id += 1
        return self._next_id - 1

    def begin(self, site: int) -> None:
        entry, self.entry = self.entry, None  # what a flush stores is not this operation's doing
        super().begin(site)
        self.entry = entry

    def run(
        self, plan: Plan, operands: Sequence[Value], arguments: tuple[Any, ...] = ()
    ) -> list[Value]:
        if self.entry and plan.origin and plan not in self.entry.plans:
            self.entry.plans.append(plan)
        return super().run(plan, operands, arguments)

    def ask(
        self, step: Step, operands: Sequence[Value] = (), arguments: tuple[Any, ...] = ()
    ) -> dict[int, Any]:
        self.emit(step, operands, arguments)
        self.commit()
        raise ValueRead

    def returned(self, value: Value, entry: Entry) -> None:
        if value.lazy and value.id not in self._made_by:
            self._made_by[value.id], entry.fused = entry, value.lazy.computes

    def _issue(self, instruction: Pending, results: Sequence[Spec], extra: int) -> None:
        super()._issue(instruction, results, extra)
        if self.entry:
            self._issued_by[id(instruction)] = instruction, self.entry

    def discard(self, outbox: Outbox) -> None:
        fullest, peak = (-1, self.entry), self.ledger.peak
        for instruction, level in zip(outbox.pending, outbox.levels, strict=True):
            step, _, first, _, _ = instruction
            issuer = self._issued_by.get(id(instruction), (None, None))[1]
            maker = self._made_by.get(first) if type(step) is Store else None
            if maker:
                maker.fused = False
            for entry in filter(None, (issuer, maker)):
                entry.peak_bytes = max(entry.peak_bytes, level)
                fullest = (level, entry) if level > fullest[0] else fullest
            if issuer and step.moved:
                issuer.collectives[step.name] = issuer.collectives.get(step.name, 0) + step.moved
        self._issued_by.clear()
        super().discard(outbox)
        if fullest[1] and self.ledger.peak > peak:  # reductions were brought forward
            fullest[1].peak_bytes = self.ledger.peak
