"""Copying again, at once, what a lost machine's disk had of the saves that a job rests on.

A cluster's own repair waits a minute, in case the machine is only restarting. A second loss in that
minute would take the last copy of some chunks, and end the job. See journal/second-loss.md.
"""

import logging
import threading
import time
from collections import Counter
from collections.abc import Callable, Sequence

from skerry.errors import StoreError
from skerry.io.store import repair, stock
from skerry.io.store.places import Store
from skerry.io.store.protocol.terms import NoQuorum
from skerry.io.store.versions import Version
from skerry.system.threads import in_background

_log = logging.getLogger("skerry")


class SecondCopies:
    """`look` is called many times a second. The disks copy among themselves, beside the job."""

    def __init__(
        self,
        store: Store,
        faults: Callable[[], object],
        closing: threading.Event,
        counts: Counter[str],
    ) -> None:
        """What `faults` returns changes with each recovery. `counts` are the mesh's own."""
        self._store, self._faults, self._closing, self._counts = store, faults, closing, counts
        self._seen = faults()
        self._thread: threading.Thread | None = None

    def look(self) -> None:
        if (now := self._faults()) != self._seen and not (self._thread and self._thread.is_alive()):
            self._seen = now
            if versions := self._store.pins.versions():
                self._thread = in_background(self._repair, versions)

    def _repair(self, versions: Sequence[Version]) -> None:
        began, healths = time.monotonic(), list[repair.Health]()
        try:
            with self._store.catalog(self._check) as catalog:
                for batch, known in stock.take(catalog, versions):
                    healths += repair.make_missing_copies(catalog, batch, known).values()
        except (OSError, NoQuorum) as error:
            if not self._closing.is_set():
                _log.warning("skerry: the saves that this job needs were not repaired: %s", error)
            return
        if copied := sum(x.copied for x in healths):
            self._counts["repairs"] += 1
            seconds = time.monotonic() - began
            _log.info(
                "skerry: %d chunks of this job's were copied again in %.1f s", copied, seconds
            )
        if short := sum(x.short for x in healths):
            _log.warning(
                "skerry: %d chunks of the saves that this job needs are short of copies, so the "
                "loss of another machine could end it. Start the machines that are down",
                short,
            )

    def _check(self) -> None:
        if self._closing.is_set():
            raise StoreError("the mesh is being closed")
