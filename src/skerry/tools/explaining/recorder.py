"""A dry run's program that notes which of the user's operations each instruction belongs to."""

from collections.abc import Sequence
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Any

from skerry.driver import dry_run, unfinished
from skerry.driver.data.sinks import unread_files
from skerry.driver.passes.batch import Placeholder
from skerry.driver.passes.liveness import Schedule
from skerry.driver.program.graph import Node, Value
from skerry.driver.program.program import Program, Replies
from skerry.layout import Spec
from skerry.plan.bundles import Bundle, Part
from skerry.plan.costs import busiest_link
from skerry.plan.plans import Plan
from skerry.plan.policy import Policy
from skerry.plan.stages import Stage
from skerry.plan.steps import Step

READ = "a value is read"


@dataclass(eq=False)
class Entry:
    """One call of the user's."""

    name: str
    policy: Policy
    operands: list[Spec]
    results: list[Spec] = field(default_factory=list)
    site: int = 0
    collectives: dict[str, int] = field(default_factory=dict)  # the bytes that each moves
    link_bytes: int = 0  # the most that one worker sends or receives in each, added up
    peak_bytes: int = 0  # on one worker, with everything else that is alive
    fused: bool = False  # its result is worked out within later operations, and never stored
    upper_bound: bool = False
    plans: list[Plan] = field(default_factory=list)  # those that won against others

    @property
    def bytes_moved(self) -> int:
        return sum(self.collectives.values())


current_entry: ContextVar[Entry | None] = ContextVar("entry", default=None)


class Recorder(Program):
    """It plans as any program does, and shares out each schedule among the user's calls."""

    def __init__(self, like: Program) -> None:
        super().__init__(like.mesh, like.policy, like.ledger.blank(), like.fuse)
        self.halos = like.halos.blank()
        self.has_ended = False  # the explanation has
        self.sources: dict[int, int] = {}  # the bytes of each file that is read, by its node
        self.schedules: list[Schedule] = []
        self._issued_by: dict[int, Entry] = {}  # by the node's serial
        self._returned_by: dict[int, Entry] = {}

    @property
    def entry(self) -> Entry | None:
        return current_entry.get()

    def run(
        self, plan: Plan, operands: Sequence[Value], arguments: tuple[Any, ...] = ()
    ) -> list[Value]:
        if self.entry and plan.origin and plan not in self.entry.plans:
            self.entry.plans.append(plan)
        return super().run(plan, operands, arguments)

    def ask_and_keep(
        self, step: Step, operands: Sequence[Value], arguments: tuple[Any, ...]
    ) -> tuple[Replies, list[Value]]:
        self.tell(step, operands, arguments)
        raise dry_run.stop(READ)

    def read_through(self, values: Sequence[Value]) -> None:
        """Plan a pass over the results that are too large to keep, and over those of `values` that
        still lie in files, as writing them would."""
        left = [x for x in values if x.program is self and unread_files(x)]
        nodes = [x.node for x in left if not x.deferred or x.deferred.form]
        unfinished.read_through(self, nodes + unfinished.results(self))

    def returned(self, value: Value, entry: Entry) -> None:
        self._returned_by.setdefault(value.node.serial, entry)

    def counted(self, nodes: list[Node], found: Schedule) -> None:
        self.schedules += [found] * bool(found.instructions)
        for step, calls, *_, level in found.instructions:
            own = [nodes[k] for k in calls]
            self.sources.update((x.serial, x.step.decoded) for x in own if x.step.decoded)
            entries = [self._issued_by.get(node.serial, self.entry) for node in own]
            for issuer in filter(None, entries):
                issuer.peak_bytes = max(issuer.peak_bytes, self.graph.nbytes + level)
            step = own[0].step if type(step) is Placeholder else step
            parts: Sequence[Part | Step] = step.parts if type(step) is Bundle else [step]
            for part, entry in zip(parts, entries, strict=False):
                if part.moved and entry:
                    entry.collectives[part.name] = entry.collectives.get(part.name, 0) + part.moved
                    inner = part.step if isinstance(part, Part) else part
                    # Forwarding adds about the same share to every link.
                    entry.link_bytes += busiest_link(inner, self.mesh) * part.moved // inner.moved
            if type(step) is Stage:
                stored = {sink.slot for sink in step.sinks[: len(step.results) * (not step.lazy)]}
                for slot, node in enumerate(own, len(step.inputs)):
                    is_view = step.members[slot - len(step.inputs)].step.view
                    if not is_view and (entry := self._returned_by.get(node.serial)):
                        entry.fused = slot not in stored

    def _add(
        self, step: Step, operands: tuple[Node, ...], arguments: tuple[Any, ...]
    ) -> list[Node]:
        first = len(self.graph.fresh)
        nodes = super()._add(step, operands, arguments)
        if self.entry:
            self._issued_by.update((node.serial, self.entry) for node in self.graph.fresh[first:])
        return nodes
