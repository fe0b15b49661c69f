"""One driver's hold on a job's name.

The holder pins the name's current version, and renews that pin often. A newcomer waits until it
sees a renewal, and is refused, or until the holder is dead or has been silent for the deadline.

It then takes a stamp by a vote of the store. All its checkpoints take the stamps just above that,
as the attempts of one save do. So no driver can replace the checkpoint of one that came later.
"""

import contextlib
import logging
import math
import threading
import time

from skerry.errors import StoreError
from skerry.io.store.base import Check, Store
from skerry.io.store.catalog import Catalog
from skerry.io.store.disks.keys import CHECKPOINTS, is_holder_alive, pinned_version, split_version
from skerry.io.store.pins import Pin
from skerry.io.store.protocol.terms import NoQuorum
from skerry.system.threads import in_background

FOLDER = f"{CHECKPOINTS}/resume"
RENEWAL, SILENCE = 4.0, 15.0  # seconds
_PAUSE = 0.25
_log = logging.getLogger("skerry")


class Claim:
    pin: Pin | None = None  # of the latest checkpoint that this driver has found or made
    _ages: dict[str, float] | None = None  # of the pins on its versions, at the last look
    _renewer: threading.Thread | None = None

    def __init__(self, store: Store, job: str) -> None:
        self._store, self._job, self.name = store, job, f"{FOLDER}/{job}"
        self._ended, self.stamps = threading.Event(), list[str]()

    def take(self, check: Check) -> bool:
        """Raises if the name is held. Returns whether it has a checkpoint."""
        with self._store.catalog(check, patient=True) as catalog:
            catalog.take_place(self.name)  # This begins a new store, and refuses another's name.
            while self._may_be_held(catalog):
                check()
                time.sleep(_PAUSE)
            self.stamps = [*filter(None, [catalog.take_place(self.name)])]
            return catalog.current_folder(self.name) is not None

    def hold(self, pin: Pin) -> None:
        self.pin = pin
        self._renewer = self._renewer or in_background(self._renew)

    def is_ours(self, folder: str) -> bool:
        """Whether a version is this driver's, or an earlier one's."""
        return not self.stamps or split_version(folder)[1] <= self.stamps[-1]

    def is_lost(self, check: Check) -> bool:
        with self._store.catalog(check, patient=True) as catalog:
            if (folder := catalog.current_folder(self.name)) is None and self.pin:
                self.stamps.clear()  # Somebody has removed the name, with a stamp above ours.
            return folder is not None and not self.is_ours(folder)

    def end(self, is_finished: bool = False) -> None:
        was_held = not self._ended.is_set()
        self._ended.set()
        if self._renewer:  # or it could bring back a pin that the store has just removed
            self._renewer.join(RENEWAL)
        if is_finished and was_held:
            self._remove()

    def _remove(self) -> None:
        """Remove the checkpoint, unless another driver has taken the name."""
        try:
            with self._store.catalog() as catalog:
                folder = catalog.current_folder(self.name)
                is_ours = folder and self.is_ours(folder) and not self._others(catalog, folder)
            if is_ours:
                self._store.remove(self.name)
        except (StoreError, RuntimeError) as error:  # Newer Pythons start no threads at exit.
            _log.warning("skerry: %s stays in the store: %s", self.name, error)

    def _may_be_held(self, catalog: Catalog) -> bool:
        """Raises if it surely is."""
        folder, before = catalog.current_folder(self.name), self._ages
        # A holder that has just committed has yet to move its pin from the version before.
        self._ages = ages = self._others(catalog, split_version(folder)[0]) if folder else {}
        if before is not None and any(age < before.get(x, math.inf) for x, age in ages.items()):
            pid = next(iter(ages)).partition(".")[2].split("-")[1]
            where = "this machine" if any(map(is_holder_alive, ages)) else "another machine"
            raise StoreError(
                f"resume={self._job!r} is held by a mesh that is still open, in process {pid} on "
                f"{where}. Close that mesh, or give this one another name"
            )
        return bool(ages)

    def _others(self, catalog: Catalog, prefix: str) -> dict[str, float]:
        """The ages of the others' pins that may be alive, on one version or on all of a key's."""
        members = catalog.persist("reach the store", catalog.view).roster.members
        ages, ours = dict[str, float](), self.pin and self.pin.name
        for pin, age in (
            x for own in catalog.fleet.ask(members, "pins").values() for x in own.items()
        ):
            is_others = pinned_version(pin).startswith(prefix) and pin != ours
            if is_others and age < ages.get(pin, SILENCE) and is_holder_alive(pin) is not False:
                ages[pin] = age
        return ages

    def _renew(self) -> None:
        while not self._ended.wait(RENEWAL):
            with (
                contextlib.suppress(OSError, NoQuorum, RuntimeError),
                self._store.catalog() as catalog,
            ):
                assert self.pin
                catalog.pin({self.pin.name: self.pin.version.ticket})
