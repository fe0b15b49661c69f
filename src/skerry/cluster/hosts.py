"""Where replacements run. A launcher has one of these for each start."""

import itertools
import threading
from collections.abc import Sequence
from typing import NamedTuple

from skerry.cluster.messages import AgentInfo, AgentKey, AgentSettings, Reading
from skerry.cluster.runtime import REAL
from skerry.errors import MeshError


class Move(NamedTuple):
    """A better assignment of the ranks."""

    counts: dict[str, int]  # by machine's id
    agents: tuple[AgentKey, ...]  # whose replacement would bring it about, if any would
    is_held: bool  # The allocation has all the cores for it.


class Hosts:
    """Any thread may use it."""

    runtime = REAL

    def __init__(self, settings: Sequence[AgentSettings]) -> None:
        self._settings = {own.key: own for own in settings}  # of every agent that there has been
        self._withdrawn: set[int] = set()  # generations
        self._numbers = itertools.count(len(settings))
        self._lock, self._is_closed = threading.RLock(), False

    @property
    def _for_a_reserve(self) -> AgentSettings:
        return self._settings[0, 0]._replace(ranks=())

    def stand_by(self, nbytes: int) -> None:
        """Get ready for replacements whose workers will each hold so much. This returns at once."""

    def watch(self, agents: Sequence[AgentInfo], readings: Sequence[Reading], tries: bool) -> None:
        """Note each machine's pace. Call this every tick, with no agents while any is moving.
        `tries` says whether a slow machine's replacement would be tried on a spare."""

    def cores(self) -> int:
        """Count the cores of a cluster that the workers have now."""
        return 0

    def better_assignment(self) -> Move | None:
        """Return an assignment that would make the mesh clearly faster, if there is one."""
        return None

    def start(
        self,
        old: AgentKey,
        generation: int,
        in_place: bool,
        doubted: Sequence[AgentKey] = (),
        may_crowd: bool = True,
    ) -> list[AgentInfo]:
        """New agents, which share an old one's ranks. Raises `MeshError` if none can be had.

        `in_place` says that its workers have died on a sound machine, which can have them again.
        The computers of the agents that are `doubted` are used only if no other has room. Unless
        it `may_crowd`, no machine gets more ranks for a core than the mesh was meant to have.
        """
        with self._lock:
            if self._is_closed:
                raise MeshError("the mesh has ended")
            if generation in self._withdrawn:
                raise MeshError("it is no longer wanted")
            settings = self._place(self._settings[old], generation, in_place, doubted, may_crowd)
            self._settings |= {own.key: own for own in settings}
        try:
            outcomes = self.runtime.in_parallel(self._launch, settings)
            for error in (x for x in outcomes if isinstance(x, OSError)):
                raise MeshError(str(error))
        except MeshError:
            for own in settings:
                self.dismiss(own.key)
            raise
        return outcomes

    def idle_cores(self, agent: AgentKey, repeating: Sequence[AgentKey]) -> int:
        """Count the cores for each of an agent's workers, while all wait but those `repeating`."""
        home, cores = self._computer(agent)
        sharers = (x for x in repeating if self._computer(x)[0] == home)
        return cores // sum(len(self._settings[x].ranks) for x in sharers)

    def promote(self, old: AgentKey, new: Sequence[AgentKey], is_suspect: bool) -> None:
        self.dismiss(old)

    def has_spare(self) -> bool:
        """Whether some machine stands idle, and is fit for use."""
        return False

    def blame(self, agent: AgentKey) -> None:
        """Start no more agents on this one's computer, if there are others."""

    def withdraw(self, generation: int) -> None:
        """End a generation's agents, and free their room, even if they are still being started."""
        with self._lock:
            self._withdrawn.add(generation)
            for key in [x for x in self._settings if x[1] == generation]:
                self.dismiss(key)

    def dismiss(self, agent: AgentKey) -> None:
        """End it, if it is still there. This returns at once."""
        raise NotImplementedError

    def close(self) -> None:
        """No more are to be started."""
        with self._lock:
            self._is_closed = True

    def _computer(self, agent: AgentKey) -> tuple[str, int]:
        """The computer that an agent is on, and how many of its cores the mesh has."""
        raise NotImplementedError

    def _place(
        self,
        old: AgentSettings,
        generation: int,
        in_place: bool,
        doubted: Sequence[AgentKey],
        may_crowd: bool,
    ) -> list[AgentSettings]:
        raise NotImplementedError

    def _launch(self, settings: AgentSettings) -> AgentInfo:
        raise NotImplementedError

    def _split(
        self, old: AgentSettings, generation: int, counts: Sequence[int]
    ) -> list[AgentSettings]:
        """Runs of so many ranks. The first keeps the machine's number."""
        numbers = itertools.chain([old.machine], self._numbers)
        spans = itertools.pairwise(itertools.accumulate(counts, initial=0))
        return [
            old._replace(machine=number, ranks=old.ranks[start:stop], generation=generation)
            for (start, stop), number in zip(spans, numbers)
        ]
