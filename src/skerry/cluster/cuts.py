"""A mesh that recovers by itself waits for a silent link, before it starts its workers again.

The ranks stop at their next exchange, with their shards as they are. If the link comes back, TCP
carries on from the byte where it stopped, so nothing is loaded or computed a second time.
"""

import logging
from collections import Counter
from collections.abc import Sequence

from skerry.cluster.messages import AgentInfo, Failed, Reading
from skerry.cluster.relay import describe

_HOLD = 3  # deadlines for which a link that has been found silent is waited for
_log = logging.getLogger("skerry")


class Cuts:
    def __init__(
        self, agents: Sequence[AgentInfo], deadline: float, earlier: Sequence[str]
    ) -> None:
        """`earlier` names the machines at both ends of each cut that ended an earlier start."""
        self._earlier = Counter({x.machine: earlier.count(x.name) for x in agents})
        self.ends: tuple[str, ...] = ()  # the same, for this start
        self._agent_of = {rank: agent for agent in agents for rank in agent.workers}
        self._deadline = deadline
        self.healed = 0  # how many links have come back
        self.cause: str | None = None  # the last cut
        self.present: Failed | None = None  # the cut that is being waited for
        self.held = 0.0  # seconds for which some link has been known to be silent

    def watch(self, readings: Sequence[Reading], elapsed: float) -> Failed | None:
        """Called every tick. Gives a cut that has lasted too long."""
        self.present = None
        if not (cut_off := [reading for reading in readings if reading.cut in self._agent_of]):
            if self.held:
                _log.warning("skerry: the link is back, and the job goes on where it had stopped")
                self.healed, self.held = self.healed + 1, 0.0
            return None
        near, suspect = self._suspect(cut_off)
        far = self._agent_of[near.cut]
        reason = f"the link from rank {near.rank} to rank {near.cut} on {describe(far)} is cut"
        if not self.held:
            self.cause = f"{reason}: no answer for {self._deadline:g} s"
            _log.warning(
                "skerry: recovering the mesh, after: %s\n  the ranks keep their arrays, and wait "
                "up to %g s for it to come back",
                *(self.cause, _HOLD * self._deadline),
            )
        self.held += elapsed
        self.present = Failed(f"{reason}, and has not come back", near.site, suspect=suspect)
        if self.held < _HOLD * self._deadline:
            return None
        self.ends = self._agent_of[near.rank].name, far.name
        return self.present

    def _suspect(self, cut_off: Sequence[Reading]) -> tuple[Reading, int]:
        """The machine that has a part in the most cuts, and one of those. Of equals, the one that
        had a part in the most earlier cuts, and then a far end."""
        ends = [(self._agent_of[x.cut].machine, self._agent_of[x.rank].machine) for x in cut_off]
        counts = Counter(machine for link in set(map(frozenset, ends)) for machine in link)
        machines = (link[side] for side in (0, 1) for link in ends)
        suspect = max(machines, key=lambda machine: (counts[machine], self._earlier[machine]))
        return next(x for x, link in zip(cut_off, ends, strict=True) if suspect in link), suspect
