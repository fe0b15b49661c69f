"""Naming a machine that holds the mesh up, and leaving it.

A move is a recovery that is planned: the mesh checkpoints if that is cheaper than a replay, fails
itself with that machine as the suspect, and comes back as after any failure. `cluster.pace` judges.
"""

import bisect
import contextlib
import logging
import time
from collections import Counter
from collections.abc import Sequence
from typing import Any, NamedTuple

from skerry.cluster.pace import (
    Costs,
    Laggard,
    Pace,
    Part,
    Speed,
    best_of,
    pays,
    pays_at_once,
    shortfall,
)
from skerry.cluster.relay import describe
from skerry.cluster.session import Launcher, Session
from skerry.driver.graph import Node, ancestors
from skerry.driver.program import Program
from skerry.driver.recovery.policy import CheckpointPolicy, is_safe
from skerry.driver.recovery.supervisor import Supervisor
from skerry.errors import PlanError
from skerry.net.watchdog import TICK
from skerry.worker.probe import PROBE
from skerry.worker.spmd import tasks

# Seconds that must seem to have been lost between two probes, each of which takes about half a
# second. A mesh that could move starts with the first, and doubles it.
_EAGER, _PATIENT = 4.0, 32.0
_LONGER = 3.0  # how many times as long a probe is when it checks the last one
_MOST_MARKS = 1024
_log = logging.getLogger("skerry")


class _Mark(NamedTuple):
    """The job's seconds so far, as `Pace` counts them, by the end of the work up to some node."""

    serial: int
    active: float
    computed: float


_START = _Mark(-1, 0.0, 0.0)


class Laggards:
    def __init__(
        self,
        program: Program,
        supervisor: Supervisor,
        checkpoints: CheckpointPolicy,
        launcher: Launcher,
    ) -> None:
        self._program, self._supervisor = program, supervisor
        self._checkpoints, self._launcher = checkpoints, launcher
        self._watch = _Watch(supervisor.current)
        self._cut_short = False  # a wait has been, and the program has not gone on since
        supervisor.on_long_wait = self._move_now

    @property
    def named(self) -> str | None:
        """The machine that holds these workers up, and how."""
        watch = self._watch
        laggard = watch.laggard if watch.session is self._supervisor.current else None
        return watch.describe(laggard) if laggard else None

    def look(self) -> None:
        """Called often from another thread, which holds no lock and so changes no graph."""
        session, program = self._supervisor.current, self._program
        if self._watch.session is not session:
            self._watch = _Watch(session, self._watch.marks)
        watch = self._watch
        if len(session.agents) < 2 or session.failure or time.monotonic() < watch.due:
            return
        watch.add(max((node.serial for node in list(program.graph.stored)), default=0))
        wanted = self._cut_short or self._wants_probe(watch)
        if wanted and self._between_operations not in program.before_next:
            program.before_next.append(self._between_operations)

    def _wants_probe(self, watch: "_Watch") -> list[Part]:
        can_move = self._crowding(watch.laggard.machine if watch.laggard else 0)
        found = []
        for part, seconds in watch.pace.suspected().items():
            watch.probed[part] = min(watch.probed[part], seconds)
            if seconds - watch.probed[part] >= (watch.patience[part] if can_move else _PATIENT):
                found.append(part)
        return found

    def _between_operations(self) -> None:
        watch, self._cut_short = self._watch, False
        if watch.session.failure or not (parts := self._wants_probe(watch)):
            return
        before, laggard = watch.convicted, watch.pace.starved()
        if not laggard:
            laggard = watch.convicted = self._probe(watch)
        watch.name(laggard)
        watch.probed = watch.pace.suspected()
        for part in parts:
            watch.patience[part] = min(_PATIENT, 2 * watch.patience[part])
        if not laggard or not (crowding := self._crowding(laggard.machine)):
            return
        ways = [self._costs(watch, laggard, crowding, saving) for saving in (False, True)]
        costs = min(filter(None, ways), key=lambda x: shortfall(laggard, x), default=None)
        if not costs:
            return
        watch.patience[laggard.part] = min(_PATIENT, max(_EAGER, shortfall(laggard, costs)))
        # A network has bad moments, so two probes in a row must agree.
        is_sure = laggard is not watch.convicted or (before and before[:2] == laggard[:2])
        if is_sure and pays(laggard, costs):
            watch.patience[laggard.part] = _PATIENT  # in case the checkpoint fails
            self._move(watch, laggard, costs)

    def _probe(self, watch: "_Watch") -> Laggard | None:
        """Most probes clear everyone, so they are short. One that does not is done again."""
        speeds: dict[int, Speed] = {}
        for length in (1.0, _LONGER):
            with self._program.aside():
                replies = self._program.ask(PROBE, (), (watch.machines, length))
            if watch.session is not self._supervisor.current:
                return None  # it failed meanwhile, so these are other machines' figures
            found = watch.speeds(replies)
            if not (laggard := watch.pace.judge(speeds := best_of(found, speeds or found))):
                break
        return laggard

    def _move(self, watch: "_Watch", laggard: Laggard, costs: Costs) -> None:
        if costs.saved:
            with contextlib.suppress(PlanError):  # there is no room for it, so the mesh stays
                self._checkpoints.secure()
        # If the checkpoint failed, only a replay is left, and that is judged afresh.
        rest = self._costs(watch, laggard, costs.crowding, saving=False)
        if rest and pays(laggard, rest) and watch.session is self._supervisor.current:
            self._leave(watch, laggard)
            self._supervisor.recover()

    def _move_now(self) -> None:
        """Within a long wait there can be no probe and no checkpoint, but a replay may pay."""
        watch = self._watch
        if watch.session is not self._supervisor.current or self._cut_short or not watch.is_news:
            return
        watch.is_news = False
        if (laggard := watch.pace.starved()) and (crowding := self._crowding(laggard.machine)):
            costs = self._costs(watch, laggard, crowding, saving=False)
            if costs and pays_at_once(laggard, costs) and watch.session.busy:
                # Only once for one wait, since the supervisor gives up after a few failures.
                self._cut_short = True
                self._leave(watch, laggard)

    def _crowding(self, machine: int) -> float | None:
        if not self._supervisor.automatic:
            return None
        self._launcher.memory_needed = self._program.ledger.peak
        return self._launcher.crowding_without(machine)

    def _costs(
        self, watch: "_Watch", laggard: Laggard, crowding: float, saving: bool
    ) -> Costs | None:
        """None if the recovery might be refused: a move must never turn a slow job into no job."""
        stored = [x for x in self._checkpoints.lineage.stored() if not x.rereadable]
        workers = len(watch.machines[laggard.machine])
        if saving:
            saved = sum(x.nbytes for x in stored if not is_safe(x))
            costs = Costs(crowding, workers, saved, sum(x.nbytes for x in stored), 0.0)
            return costs if self._checkpoints.can_keep(stored) else None
        if not all(is_safe(x) or _is_repeatable(x) for x in ancestors(stored, is_safe)):
            return None
        nodes = ancestors(stored, lambda x: bool(x.sources))
        seconds = watch.seconds_for([x.serial for x in nodes if not x.sources], laggard.lost)
        return Costs(crowding, workers, 0, sum(x.nbytes for x in nodes if x.sources), seconds)

    def _leave(self, watch: "_Watch", laggard: Laggard) -> None:
        self._launcher.vacate(laggard.machine)
        watch.session.fail(f"{watch.describe(laggard)}, so its ranks are being moved")


class _Watch:
    """What is known of one generation of workers."""

    def __init__(self, session: Session, marks: Sequence[_Mark] = (_START,)) -> None:
        self.session = session
        self.machines = tuple(tuple(sorted(agent.workers)) for agent in session.agents)
        self.pace = Pace(self.machines)
        self.due, self.is_news = 0.0, False
        self.laggard: Laggard | None = None
        self.convicted: Laggard | None = None  # by the last probe
        self.probed = self.pace.suspected()  # as it was then
        self.patience = dict.fromkeys(self.probed, _EAGER)  # how much more calls for the next
        self._logged: set[tuple[int, Part]] = set()
        self.marks, self._first = marks, marks[-1]  # a replay may go back to earlier workers' work

    def add(self, newest: int) -> None:
        pace, marks = self.pace, self.marks
        pace.add(self.session.readings)
        self.due, self.is_news = time.monotonic() + TICK, True
        if newest <= marks[-1].serial:
            newest, marks = marks[-1].serial, marks[:-1]
        if len(marks) > _MOST_MARKS:
            marks = marks[::2]
        _, active, computed = self._first
        self.marks = [*marks, _Mark(newest, active + pace.active, computed + pace.computed)]
        if laggard := pace.starved():
            self.name(laggard)
        elif self.laggard and not pace.suspected()[self.laggard.part]:
            self.laggard = None

    def name(self, laggard: Laggard | None) -> None:
        self.laggard = laggard
        if laggard and (laggard.machine, laggard.part) not in self._logged:
            self._logged.add((laggard.machine, laggard.part))
            _log.warning("skerry: %s", self.describe(laggard))

    def describe(self, laggard: Laggard) -> str:
        return (
            f"{describe(self.session.agents[laggard.machine])} is holding the mesh up: its "
            f"{laggard.part} is {laggard.slowdown:.1f} times as slow as the median machine's, "
            f"which has cost {laggard.lost:.0f} s"
        )

    def speeds(self, replies: dict[int, Any]) -> dict[int, Speed]:
        found = {}
        for machine, ranks in enumerate(self.machines):
            links = Counter[int]()
            for rank in ranks:
                links.update(replies[rank][1])
            found[machine] = Speed(min(replies[rank][0] for rank in ranks), max(links.values()))
        return found

    def seconds_for(self, serials: list[int], lost: float) -> float:
        """How long healthy machines would take over every batch that had one of these nodes."""
        marks = [_START, *self.marks]
        ends = [mark.serial for mark in marks]
        needed = {min(bisect.bisect_left(ends, serial), len(ends) - 1) for serial in serials}
        active = sum(marks[k].active - marks[k - 1].active for k in needed)
        computed = sum(marks[k].computed - marks[k - 1].computed for k in needed)
        return max(computed, active - lost)


def _is_repeatable(node: Node) -> bool:
    """A file may have changed, and a user's function may give other bits or have effects."""
    step = node.step
    is_users = step.foreign or getattr(step, "function", None) is tasks.run
    return not (node.is_cut or step.is_file or is_users)
