"""Copying again, at once, what a lost machine's disk had of the saves that a job rests on.

A cluster's own repair waits a minute, in case the machine is only restarting. A second loss in that
minute would take the last copy of some chunks, and end the job. See journal/second-loss.md.
"""

import logging
import threading
import time
from collections import Counter
from collections.abc import Sequence

from skerry.cluster.messages import Reading
from skerry.driver.recovery.supervisor import Supervisor
from skerry.errors import StoreError
from skerry.io.store import inventory, repair
from skerry.io.store.locations import Store
from skerry.io.store.protocol.terms import NoQuorum
from skerry.io.store.versions import Version
from skerry.system.threads import in_background
from skerry.worker.context import State

_log = logging.getLogger("skerry")
_AT_WORK = 0.25  # of the last tick


class SecondCopies:
    """`poll` is called many times a second. The disks copy among themselves.

    They begin while a replacement is catching up, since the other machines then have nothing to do.
    Whatever is left when the job goes on yields to it.
    """

    def __init__(
        self, store: Store, supervisor: Supervisor, closing: threading.Event, counts: Counter[str]
    ) -> None:
        """`counts` are the mesh's own."""
        self._store, self._supervisor = store, supervisor
        self._closing, self._counts = closing, counts
        self._recoveries, self._awaited = supervisor.recoveries, set[int]()  # as last seen
        self._thread: threading.Thread | None = None

    def poll(self) -> None:
        if self._thread and self._thread.is_alive():
            return
        recoveries, awaited = self._supervisor.recoveries, self._supervisor.current.awaited_ranks
        has_recovered, has_stalled = recoveries != self._recoveries, awaited - self._awaited
        self._recoveries, self._awaited = recoveries, awaited
        if (has_recovered or has_stalled) and (versions := self._store.pins.versions()):
            self._thread = in_background(self._repair, versions, has_recovered)

    def _needed_among(self, disks: set[str]) -> set[str]:
        """Return those of these disks whose machines the job would miss if they had other work."""
        session = self._supervisor.newest
        awaited, newcomers = session.awaited_ranks, session.replacement_readings
        if any(x.busy_now > _AT_WORK for x in session.readings if x.rank not in awaited):
            return disks
        if not awaited:
            return disks if session.busy else set()
        if not newcomers or any(map(_may_be_loading, newcomers)):
            return disks
        agents = (agent for own in session.failover.replacements for agent in own.agents)
        return disks & {self._store.disk_of(x.name or x.machine) for x in agents}

    def _repair(self, versions: Sequence[Version], has_recovered: bool) -> None:
        """Before a recovery nothing is warned of, since a silent machine may only be pausing."""
        level = logging.WARNING if has_recovered else logging.INFO
        began, healths = time.monotonic(), list[repair.Health]()
        try:
            with self._store.catalog(self._check) as catalog:
                catalog.needed_among = self._needed_among
                for batch, known in inventory.take(catalog, versions):
                    healths += repair.make_missing_copies(catalog, batch, known).values()
        except (OSError, NoQuorum) as error:
            if not self._closing.is_set():
                _log.log(
                    level, "skerry: the saves that this job needs were not repaired: %s", error
                )
            return
        if copied := sum(x.copied for x in healths):
            self._counts["repairs"] += 1
            self._counts["early repairs"] += not has_recovered
            seconds = time.monotonic() - began
            _log.info(
                "skerry: %d chunks of this job's were copied again in %.1f s", copied, seconds
            )
        if short := sum(x.short for x in healths):
            _log.log(
                level,
                "skerry: %d chunks of the saves that this job needs are short of copies, so the "
                "loss of another machine could end it. Start the machines that are down",
                short,
            )

    def _check(self) -> None:
        if self._closing.is_set():
            raise StoreError("the mesh is being closed")


def _may_be_loading(worker: Reading) -> bool:
    return not worker.read or (worker.filed > 0 and worker.state == State.WORKING)
