"""Beginning a new epoch, so that logs stay short, and a replacement has less to repeat.

That can be done whenever each rank could fetch all that it holds without the others: large arrays
from their saves or checkpoints, and small ones from the driver.
"""

import logging
import math
import pickle
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

from skerry.cluster.session import Payload, Session
from skerry.driver.data import saving
from skerry.driver.program.graph import Node, Value, ancestors
from skerry.driver.program.program import Program
from skerry.driver.recovery.supervisor import Supervisor
from skerry.errors import MeshError
from skerry.io.store.pins import Pin
from skerry.layout.layout import parts_by_rank
from skerry.plan.instructions import Batch, Instruction
from skerry.plan.steps import Task
from skerry.system import signals
from skerry.system.watchdog import Timer
from skerry.units import MiB
from skerry.worker import repeating
from skerry.worker.setups import REQUIRE_SETUPS
from skerry.worker.shards import CHECK, FIRST_COPIES

INTERVAL = 3.0  # seconds of work between attempts, unless the job has saved meanwhile
SHARE = 0.01  # of the job's time, at most
_LONGEST_REST = 120.0  # seconds, since an attempt may have been slow only for a recovery in it
_MOST_BYTES, _RATE = 64 * MiB, 200e6  # that are copied to the driver, in all and in a second
_MOST_REPLACED = 2  # versions of one name, that stay in the store for the sake of a replacement
_timer = Timer("epochs")
_log = logging.getLogger("skerry")


class Baselines:
    """An epoch keeps the saved versions that it has read. So one is tried soon after each save, and
    at once if that has replaced any of them."""

    def __init__(self, program: Program, supervisor: Supervisor) -> None:
        self._program, self._supervisor = program, supervisor
        self._follow(supervisor.current)
        supervisor.on_work = self._note_work

    def _follow(self, session: Session) -> None:
        self._session, self._securings = session, 0  # as of the last attempt
        self._made = self._asked = 0.0  # in that session's seconds of work
        self._not_before = -math.inf
        self._outlived = set[str]()  # what was replaced by the last attempt

    def _note_work(self) -> None:
        if (session := self._supervisor.current) is not self._session:
            self._follow(session)
        is_due = session.worked >= self._asked + INTERVAL or session.securings > self._securings
        is_due = session.keeps_logs and ((is_due and self._may_try()) or self._is_urgent())
        if is_due and self._deferred_task not in (deferred_tasks := self._program.before_next):
            deferred_tasks.insert(0, self._deferred_task)  # It then comes after any checkpoint.

    def _may_try(self) -> bool:
        return _timer.now() > self._not_before or self._is_urgent()

    def _is_urgent(self) -> bool:
        """Where faults are frequent, one that follows a checkpoint is worth whatever it costs.
        So it is after users' functions, which no replacement may repeat once they are saved, and
        if the last epoch is of no more use."""
        epoch = (session := self._session).failover.epoch
        is_wanted = self._supervisor.uptimes.are_known or (epoch and epoch.users_batches)
        if session.securings > self._securings and (is_wanted or session.needs_an_epoch):
            return True
        return not self._outlived.issuperset(self._replaced())

    def _replaced(self) -> dict[str, str]:
        """The names of the epoch's versions that are no longer current, by their folders."""
        if not ((history := self._session.coordinator.history) and (pins := history.pins)):
            return {}
        folders = saving.store_of(self._program).pins.replaced()
        return {x: pin.version.name for x in folders if (pin := pins.get(x))}

    def _deferred_task(self) -> None:
        if self._may_try():
            self._supervisor.restartable(self._attempt)

    def _attempt(self) -> None:
        program, session, began = self._program, self._supervisor.current, _timer.now()
        if session is not self._session:
            self._follow(session)
        program.graph.collect()
        budget = min(_MOST_BYTES, 4 * MiB + _RATE * SHARE * (session.worked - self._made))
        budget, self._securings = _MOST_BYTES if self._is_urgent() else budget, session.securings
        if self._fits(budget):
            try:
                with program.aside():
                    program.ask(CHECK)  # so that work which was under way is not timed
                    began, self._asked = _timer.now(), session.worked
                    self._begin_epoch(session)
            except MeshError:
                raise
            except Exception:  # A value carries an error, which a copy of it would not.
                pass
        if max(Counter(self._replaced().values()).values(), default=0) > _MOST_REPLACED:
            _log.info("skerry: old saves cannot all stay, so for now a fault would cost a restart")
            session.drop_logs()
        self._outlived = set(self._replaced())
        self._not_before = (now := _timer.now()) + min((now - began) / SHARE, _LONGEST_REST)

    def _fits(self, budget: float) -> bool:
        for node in self._program.graph.stored:
            budget -= 0 if saving.reread(node) else _copied_bytes(node)
            if budget < 0 or not node.is_array or node.step.borrows:
                return False
        return True

    def _begin_epoch(self, session: Session) -> None:
        program = self._program
        values = [Value(program, node) for node in program.graph.stored]
        names = {value.node: value.node.name for value in values}
        places = {x: place for x in names if (place := saving.reread(x))}
        if (pins := _pins(program, places.values())) is None:
            return
        tasks = {x: place.task(x.spec, program) for x, place in places.items()}
        small = [value for value in values if value.node not in tasks]
        replicas = tuple(tuple(value.layout.replicas) for value in small)
        payloads = list(_payloads(small, program.ask(FIRST_COPIES, small, replicas)))
        states = program.ask(repeating.STATE, values)
        now = {node: node.name for node in program.graph.stored}
        if now != names or len(states) < math.prod(program.mesh):
            return
        given = Task(repeating.take_over, tuple(value.spec for value in small))
        calls: list[tuple[Task, list[Any], tuple[Any, ...]]]
        setups = program.owner._declared.setups
        calls = [(REQUIRE_SETUPS, [], (setups,))] if setups else []
        calls += [(task, [node.name], ()) for node, task in tasks.items()]
        calls.append((given, [x.node.name for x in small], (given.results, states)))
        steps = {key: pickle.dumps(task, 5) for key, (task, _, _) in enumerate(calls)}
        instructions: list[Instruction] = [
            (key, [], results, arguments, 0, (), [])
            for key, (_, results, arguments) in enumerate(calls)
        ]
        spilled = frozenset[Any](node.name for node in tasks if node.on_disk)
        batch = Batch(steps, instructions, ([], []), {}, spilled, program.ledger.limit or 0)
        with signals.held_back():
            if not session.begin_epoch(pickle.dumps(batch, 5), payloads):
                return
            program.graph.drops += [halo.name for halo in program.halos.held.values()]
            program.forget_workers()  # A replacement would lack those halos, and all the steps.
            self._made = session.worked
        for pin in pins:
            saving.hold(program, pin.version, pin)
        self._hold_loads()

    def _hold_loads(self) -> None:
        """Keep the versions that the new epoch may yet read."""
        program = self._program
        unread = [*program.graph.pending, *(x for x in program.graph.stored if x.rereadable)]
        for node in ancestors(unread, lambda x: x.name is not None and not x.is_loaded):
            if node.pin:
                saving.hold(program, node.pin.version, node.pin)


def _pins(program: Program, places: Iterable[saving.Reread]) -> list[Pin] | None:
    """None if someone has saved over a version, which only the old epoch can then make again."""
    versions = {place.version.folder: place for place in places}
    pins = [x.pin or saving.pin_if_current(program, x.version) for x in versions.values()]
    return list(filter(None, pins)) if all(pins) else None


def _copied_bytes(node: Node) -> int:
    layout = node.spec.layout
    return node.spec.shard_bytes * math.prod(layout.mesh) // layout.ways(layout.replicas)


def _payloads(values: Sequence[Value], replies: dict[int, Any]) -> Iterator[Payload]:
    """Each shard, by its value's place, for all the ranks that hold it."""
    alike = defaultdict[tuple[int, ...], list[int]](list)
    for k, value in enumerate(values):
        alike[tuple(value.layout.replicas)].append(k)
    for replicas, places in alike.items():
        mesh, holders = values[0].layout.mesh, defaultdict[int, list[int]](list)
        others = tuple(axis for axis in range(len(mesh)) if axis not in replicas)
        for rank, part in enumerate(parts_by_rank(mesh, others).tolist()):
            holders[part].append(rank)
        for ranks in holders.values():
            yield ranks, {k: replies[ranks[0]][k] for k in places}
