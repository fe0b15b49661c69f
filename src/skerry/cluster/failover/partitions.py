"""Network partitions. A mesh that recovers by itself waits for a cut link before it restarts.

The ranks stop at their next exchange, with their shards as they are. If the link comes back, TCP
carries on from the byte where it stopped, so nothing is loaded or computed a second time.
"""

from collections import Counter
from collections.abc import Callable, Sequence

from skerry.cluster.failover.commands import Command, Log
from skerry.cluster.messages import AgentInfo, Failed, Reading
from skerry.cluster.tree import describe
from skerry.worker.spmd.collective_check import TIMED_OUT

_HOLD = 3  # deadlines for which a link that has been found silent is waited for
# Seconds from the start of a wait on a cut link until the driver has heard of a doubt about it. A
# timeout of a `local_map` that was reported any sooner would be taken for the user's mistake.
TIME_TO_DOUBT = 6.0


class Partitions:
    def __init__(
        self,
        agents: Sequence[AgentInfo],
        deadline: float,
        earlier: Sequence[str],
        emit: Callable[[Command], None],
    ) -> None:
        """`earlier` names the machines at both ends of each cut that ended an earlier start."""
        self._earlier = Counter({x.machine: earlier.count(x.name) for x in agents})
        self.ends: tuple[str, ...] = ()  # the same, for this start
        self.assign(agents)
        self._deadline, self._emit = deadline, emit
        self.healed = 0  # how many links have come back
        self.cause: str | None = None  # the last cut
        self.present: Failed | None = None  # the cut that is being waited for
        self.held = 0.0  # seconds for which some link has been known to be silent
        self._doubt: Reading | None = None  # of the last rank that had a silent link
        self._doubt_age = 0.0

    def assign(self, agents: Sequence[AgentInfo]) -> None:
        self._agent_of = {rank: agent for agent in agents for rank in agent.workers}
        self._names = {agent.machine: agent.name for agent in agents}

    def watch(self, readings: Sequence[Reading], elapsed: float) -> Failed | None:
        """Called every tick. Gives a cut that has lasted too long."""
        self.present = None
        self._note_doubt(readings, elapsed)
        if not (cut_off := [reading for reading in readings if reading.cut in self._agent_of]):
            if self.held:
                text = "the link is back, and the job goes on where it had stopped"
                self._emit(Log(text, is_warning=True))
                self.healed, self.held = self.healed + 1, 0.0
            return None
        near, suspect = self._suspect(cut_off)
        far = self._agent_of[near.cut]
        reason = f"the link from rank {near.rank} to rank {near.cut} on {describe(far)} is cut"
        if not self.held:
            self.cause = f"{reason}: no answer for {self._deadline:g} s"
            text = (
                f"recovering the mesh, after: {self.cause}\n  the ranks keep their arrays, and "
                f"wait up to {_HOLD * self._deadline:g} s for it to come back"
            )
            self._emit(Log(text, is_warning=True))
        self.held += elapsed
        self.present = Failed(f"{reason}, and has not come back", near.site, suspect=suspect)
        if self.held < _HOLD * self._deadline:
            return None
        self.ends = self._agent_of[near.rank].name, far.name
        return self.present

    def excuse(self, failure: Failed, readings: Sequence[Reading]) -> Failed | None:
        """A link that is cut, or has just been silent, and so made ranks late for a `local_map`."""
        self._note_doubt(readings, 0.0)
        if self.present or not (near := self._doubt) or TIMED_OUT not in failure.reason:
            return self.present
        far = self._agent_of[near.doubted]
        reason = f"the link from rank {near.rank} to rank {near.doubted} on {describe(far)} is cut"
        ends = self._link(near.rank, near.doubted)
        return Failed(f"{reason}, so a local_map timed out", near.site, False, False, ends[1], ends)

    def blame(self, failure: Failed, readings: Sequence[Reading]) -> int | None:
        """The machine to do without. One link cannot tell which of its ends is at fault.

        A link that broke is mostly the effect of a death, so it makes a suspect only a second time.
        """
        if len(failure.ends) < 2 or not self._names.keys() >= set(failure.ends):
            return failure.suspect
        near, *far = failure.ends
        self.ends = self._names[near], self._names[far[0]]
        doubts = [self._link(x.rank, x.doubted) for x in readings if x.doubted in self._agent_of]
        suspect = self._likeliest([*((near, machine) for machine in far), *doubts])
        return suspect if self._earlier[suspect] or failure.suspect is not None else None

    def _note_doubt(self, readings: Sequence[Reading], elapsed: float) -> None:
        """A doubt is kept for a moment, since a timeout is reported as the link comes back."""
        self._doubt_age += elapsed
        if near := next((x for x in readings if x.doubted in self._agent_of), None):
            self._doubt, self._doubt_age = near, 0.0
        elif self._doubt_age > TIME_TO_DOUBT:
            self._doubt = None

    def _suspect(self, cut_off: Sequence[Reading]) -> tuple[Reading, int]:
        """A cut of the machine that is most likely at fault, and that machine."""
        suspect = self._likeliest(links := [self._link(x.rank, x.cut) for x in cut_off])
        return next(x for x, link in zip(cut_off, links, strict=True) if suspect in link), suspect

    def _link(self, near: int, far: int) -> tuple[int, int]:
        return self._agent_of[near].machine, self._agent_of[far].machine

    def _likeliest(self, links: Sequence[tuple[int, int]]) -> int:
        """The machine that has a part in the most cuts. Of equals, the one that had a part in the
        most earlier cuts, and then a far end."""
        counts = Counter(machine for link in set(map(frozenset, links)) for machine in link)
        machines = (link[side] for side in (1, 0) for link in links)
        return max(machines, key=lambda machine: (counts[machine], self._earlier[machine]))
