"""One driver's hold on a job's name.

The holder pins the name's current version, and renews that pin often. A newcomer waits until it
sees a renewal, and is refused, or until the holder is dead or has been silent for the deadline.

It then takes a commit ID by a vote of the store. All its checkpoints take the commit IDs just above
that, as the attempts of one save do. So no driver can replace the checkpoint of one that came
later.

Two may get so far together. So each makes its pin, and then reads the latest commit ID. Either it
sees a later one and gives way, or the later driver has yet to look at the pins a second time.
"""

import contextlib
import logging
import math
import threading
import time

from skerry.errors import StoreError
from skerry.io.formats.base import Run
from skerry.io.store.catalog import Catalog
from skerry.io.store.format.keys import CHECKPOINTS, is_holder_alive, pinned_version, split_version
from skerry.io.store.locations import Check, Store
from skerry.io.store.pins import Pin
from skerry.io.store.protocol.terms import NoQuorum
from skerry.io.store.protocol.voter import merged
from skerry.system import watchdog
from skerry.system.threads import in_background

FOLDER = f"{CHECKPOINTS}/resume"
RENEWAL, SILENCE = 4.0, 15.0  # seconds
_PAUSE = 0.25
_log = logging.getLogger("skerry")


def last_reserved(catalog: Catalog, key: str) -> str:
    """The commit ID of the latest save or claim to have begun, whatever has become of it."""
    membership = catalog.persist("reach the store", catalog.view).membership
    replies = catalog.disk_pool.ask(membership.members, "read", membership, key).values()
    if len(replies) < membership.to_read:
        raise StoreError(f"too few of the store's disks answer{catalog.disk_pool.troubles()}")
    return str(merged(reply["entry"] for reply in replies)["reserved"])


class Claim:
    pin: Pin | None = None  # of the latest checkpoint that this driver has found or made
    run: Run | None = None  # once the name has been taken
    _renewer: threading.Thread | None = None

    def __init__(self, store: Store, job: str) -> None:
        self._store, self._job, self.name = store, job, f"{FOLDER}/{job}"
        self._ended, self.commit_ids = threading.Event(), list[str]()
        self._silent: set[str] = set()  # pins that went unrenewed, whatever their dates say

    def take(self, check: Check) -> bool:
        """Raises if the name is held. Returns whether it has a checkpoint."""
        with self._store.catalog(check, patient=True) as catalog:
            catalog.take_place(self.name)  # This may begin a store, and refuses another's name.
            self._outwait_holders(catalog, check)
            self.commit_ids = [catalog.take_place(self.name)]
            is_there = catalog.current_folder(self.name) is not None
            job = f"{catalog.reach().membership.store}/{catalog.person.parse(self.name).key}"
            self.run = Run(f"{job} {self.commit_ids[0]}", is_there)
            return is_there

    def confirm(self, check: Check) -> None:
        """After the first `hold`. Raises if another driver has asked for the name meanwhile."""
        with self._store.catalog(check, patient=True) as catalog:
            if not self.pin or self._is_outranked(catalog, self.pin.version.folder):
                raise self._refusal("that has just opened")
            self._outwait_holders(catalog, check)

    def _is_outranked(self, catalog: Catalog, folder: str) -> bool:
        key = split_version(folder)[0]
        return bool(self.commit_ids) and last_reserved(catalog, key) > self.commit_ids[-1]

    def hold(self, pin: Pin) -> None:
        self.pin = pin
        self._renewer = self._renewer or in_background(self._renew)

    def is_ours(self, folder: str) -> bool:
        """Whether a version is this driver's, or an earlier one's."""
        return not self.commit_ids or split_version(folder)[1] <= self.commit_ids[-1]

    def is_lost(self, check: Check) -> bool:
        with self._store.catalog(check, patient=True) as catalog:
            if (folder := catalog.current_folder(self.name)) is None and self.pin:
                # Somebody has removed the name, with a commit ID above ours.
                self.commit_ids.clear()
            if folder is None or not self.is_ours(folder):
                return folder is not None
            # An heir that has found a checkpoint has only a commit ID and a pin, until it makes
            # one.
            return self._is_outranked(catalog, folder) and bool(self._others(catalog, folder))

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

    def _outwait_holders(self, catalog: Catalog, check: Check) -> None:
        """Raises if one shows life. The wait goes by our own clock, as a disk's may be set back."""
        first, until = catalog.current_folder(self.name), watchdog.now() + SILENCE
        ages = dict[str, float]()
        while folder := catalog.current_folder(self.name):
            # A holder that has just committed has yet to move its pin from the version before.
            before, ages = ages, self._others(catalog, split_version(folder)[0])
            is_renewed = any(age < before.get(x, -math.inf) for x, age in ages.items())
            if is_renewed or (ages and folder != first):
                pid = next(iter(ages)).partition(".")[2].split("-")[1]
                where = "this machine" if any(map(is_holder_alive, ages)) else "another machine"
                raise self._refusal(f"that is still open, in process {pid} on {where}")
            if not ages or watchdog.now() > until:
                self._silent.update(ages)
                return
            check()
            time.sleep(_PAUSE)

    def _refusal(self, which: str) -> StoreError:
        return StoreError(
            f"resume={self._job!r} is held by a mesh {which}. Close that mesh, or give this one "
            f"another name"
        )

    def _others(self, catalog: Catalog, prefix: str) -> dict[str, float]:
        """The ages of the others' pins that may be alive, on one version or on all of a key's."""
        members = catalog.persist("reach the store", catalog.view).membership.members
        ages, ours = dict[str, float](), self.pin and self.pin.name
        for pin, age in (
            x for own in catalog.disk_pool.ask(members, "pins").values() for x in own.items()
        ):
            is_others = pinned_version(pin).startswith(prefix) and pin not in (ours, *self._silent)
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
