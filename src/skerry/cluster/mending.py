"""When a mesh that recovers by itself can get over a fault without starting all its workers again.

A link that falls silent is waited for: the ranks stop at their next exchange, with their shards as
they are, and TCP carries on from the byte where it stopped. A machine that is lost gets a
successor, which is sent every batch again. Meanwhile the others wait in the same way, and send it
their old messages from their logs (`net.message_log`). What cannot be mended fails the session.
"""

import logging
from collections.abc import Sequence

from skerry.cluster.messages import AgentInfo, Failed, Origin, Reading, Start, Work
from skerry.cluster.relay import agents_below, describe
from skerry.units import MiB

_HOLD = 3  # deadlines for which a link that has been found silent is waited for
_MOST_KEPT = 64 * MiB  # of batches and their payloads
_log = logging.getLogger("skerry")


class Mending:
    def __init__(self, start: Start, deadline: float) -> None:
        self.start, self._deadline = start, deadline
        self.count = 0  # faults that have been mended
        self.cause: str | None = None  # of the last
        self.works: list[Work] | None = [] if start.mends else None  # every batch so far
        self._kept = 0  # their bytes
        self._replaced: set[Origin] = set()
        self._held = 0.0  # seconds for which some link has been known to be silent

    def keep(self, work: Work) -> Work:
        self._kept += len(work.batch) + sum(len(data) for _, data in work.payloads)
        if self._kept > _MOST_KEPT:
            self.works = None
        if self.works is not None:
            self.works.append(work := work._replace(is_kept=True))
        return work

    def is_stale(self, report: Failed) -> bool:
        return report.origin in self._replaced

    def is_catching_up(self, readings: Sequence[Reading], finished: int) -> bool:
        generation, repeated = self.start.generation, self.start.repeated
        positions = [x.position for x in readings if x.generation == generation]
        return generation > 0 and finished <= repeated and min(positions, default=-1) < repeated

    def can_replace(self, report: Failed, readings: Sequence[Reading], finished: int) -> bool:
        """One machine at a time, and each only once, so a fault that repeats is not chased. The
        agents below a lost one have stopped their workers."""
        if report.lasting or not report.origin or self.works is None or finished < 0:
            return False
        machine = report.origin[0]
        return not (
            any(earlier == machine for earlier, _ in self._replaced)
            or agents_below(machine, self.start)
            or self.is_catching_up(readings, finished)
            or any(reading.unrepeatable > finished for reading in readings)
        )

    def replace(self, report: Failed, successor: AgentInfo, finished: int, sent: int) -> None:
        assert report.origin
        start, machine = self.start, successor.machine
        agents = (*start.agents[:machine], successor, *start.agents[machine + 1 :])
        self.start = start._replace(
            agents=agents, generation=start.generation + 1, finished=finished, repeated=sent
        )
        self._replaced.add(report.origin)
        self.count, self.cause, self._held = self.count + 1, report.reason, 0.0
        _log.warning(
            "skerry: recovering the mesh, after: %s\n  %s is repeating the lost work, and the "
            "other machines keep their arrays",
            *(report.reason, describe(successor)),
        )

    @property
    def is_holding(self) -> bool:
        return self._held > 0

    def watch_links(self, readings: Sequence[Reading], elapsed: float) -> Failed | None:
        """Called every tick. Gives a cut that has lasted too long."""
        where = {rank: agent for agent in self.start.agents for rank in agent.workers}
        # Until a successor calls, its peers go on finding the lost machine silent.
        cuts = [
            x for x in readings if x.cut in where and not where[x.cut].workers[x.cut].generation
        ]
        if not cuts:
            if self._held:
                _log.warning("skerry: the link is back, and the job goes on where it had stopped")
                self.count, self._held = self.count + 1, 0.0
            return None
        near, far = cuts[0], where[cuts[0].cut]
        reason = f"the link from rank {near.rank} to rank {near.cut} on {describe(far)} is cut"
        if not self._held:
            self.cause = f"{reason}: no answer for {self._deadline:g} s"
            _log.warning(
                "skerry: recovering the mesh, after: %s\n  the ranks keep their arrays, and wait "
                "up to %g s for it to come back",
                *(self.cause, _HOLD * self._deadline),
            )
        self._held += elapsed
        if self._held < _HOLD * self._deadline:
            return None
        return Failed(f"{reason}, and has not come back", near.site, suspect=far.machine)
