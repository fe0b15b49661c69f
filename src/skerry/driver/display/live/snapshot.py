"""A mesh as it is now, for the page. It takes no lock and asks no worker."""

from __future__ import annotations

import re
import time
from collections.abc import Sequence
from statistics import fmean
from typing import TYPE_CHECKING, Any

from skerry.cluster.messages import Reading
from skerry.driver.display.forms import facts, pictures
from skerry.driver.program import sites
from skerry.worker.context import State

if TYPE_CHECKING:  # they import this package, when they are shown
    from skerry.driver.mesh import Mesh

_LATE = 3.0  # seconds without a new reading, after which a worker is shown as silent
_NOTICEABLE = 0.1  # how much more of its time a rank must be busy than the median, to be slowest
_MOST_POINTS = 600
_FIGURES: Any = {"memory": max, "receiving": sum, "busy_now": fmean, "waiting_now": fmean}


class Snapshots:
    def __init__(self, mesh: Mesh) -> None:
        self._mesh = mesh
        self._seen: dict[int, tuple[Reading, float]] = {}
        self._history: list[dict[str, Any]] = []
        self.interval = 1.0  # seconds from one point of the history to the next

    def record(self) -> None:
        """Add a point to the history. A full one loses every other point, and so covers it all."""
        assert self._mesh._supervisor
        session = self._mesh._supervisor.current
        if not (readings := list(session.readings)) or facts.state(self._mesh._program):
            return
        site = session.busy and session.oldest_site()
        point = {"time": time.time(), "line": sites.brief(site) if site else None}
        for field, combined in _FIGURES.items():
            point[field] = combined([getattr(reading, field) for reading in readings])
        self._history.append(point)
        if len(self._history) > _MOST_POINTS:
            self._history, self.interval = self._history[::2], 2 * self.interval

    def take(self) -> dict[str, Any]:
        mesh, supervisor = self._mesh, self._mesh._supervisor
        assert supervisor
        session, state = supervisor.current, facts.state(mesh._program)
        readings = {reading.rank: reading for reading in session.readings}
        states = {rank: self._state(reading) for rank, reading in readings.items()}
        if state:  # nobody reports any more, and the last figures are worth keeping on show
            lost = _blamed(session.cause or "")
            states = {rank: "lost" if rank in lost else "ended" for rank in readings}
        lines = {site: sites.brief(site) for site in {r.site for r in readings.values()} if site}
        workers = []
        for rank, pid, machine in mesh.workers:
            workers.append({"rank": rank, "pid": pid, "machine": machine, "state": "starting"})
            if reading := readings.get(rank):
                line = lines.get(reading.site, "")
                workers[-1] |= reading._asdict() | {"state": states[rank], "site": line}
        running = session.busy and not state
        return {
            "shape": mesh.shape,
            "columns": pictures.columns_of(mesh.shape),
            "limit": mesh.memory_limit,
            "state": "failed" if session.cause else state or ("running" if running else "idle"),
            "cause": session.cause or supervisor.last_cause,
            "recoveries": mesh.recoveries,
            "line": sites.brief(site) if running and (site := session.oldest_site()) else None,
            "slowest": _slowest(list(readings.values()), states) if running else None,
            "workers": workers,
            "history": list(self._history),
        }

    def _state(self, reading: Reading) -> str:
        last, since = self._seen.get(reading.rank, (None, 0.0))
        if last is not reading:
            self._seen[reading.rank] = reading, (since := time.monotonic())
        if time.monotonic() - since > _LATE:
            return "silent"
        return "stopped" if reading.stopped else State(reading.state).name.lower()


def _blamed(cause: str) -> range:
    """A cause begins by naming a rank, or a machine and its ranks."""
    ranks = re.match(r"(?:machine .*?, )?rank (\d+)(?: to rank (\d+))?", cause)
    return range(int(ranks[1]), int(ranks[2] or ranks[1]) + 1) if ranks else range(0)


def _slowest(readings: Sequence[Reading], states: dict[int, str]) -> dict[str, Any] | None:
    """The rank that the others wait for: one that is stuck, or else the one that is busiest."""
    for rank, state in states.items():
        if state in ("stopped", "silent"):
            return {"rank": rank, "why": f"it is {state}"}
    if not readings:
        return None
    ranked = sorted(readings, key=lambda reading: reading.busy_lately)
    most, usual = ranked[-1].busy_lately, ranked[(len(ranked) - 1) // 2].busy_lately
    why = f"busy {most:.0%} of the time, against {usual:.0%} for the median rank"
    return {"rank": ranked[-1].rank, "why": why, "even": most - usual < _NOTICEABLE}
