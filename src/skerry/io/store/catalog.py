"""A store's names and versions: all that surrounds the writing and reading of chunks."""

import contextlib
import random
import secrets
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple, TypeVar

from skerry.errors import MeshError, NotSavedError, StoreError
from skerry.io.store.disks.fleet import Fleet
from skerry.io.store.disks.keys import (
    is_holder_alive,
    key_of,
    pinned_version,
    split_version,
    version_folder,
)
from skerry.io.store.format.manifest import Saved
from skerry.io.store.protocol import membership, records
from skerry.io.store.protocol.membership import View
from skerry.io.store.protocol.records import Found
from skerry.io.store.protocol.terms import Busy, Document, NoQuorum, Procedure, Roster

_T = TypeVar("_T")
_PATIENCE, _WHILE_BUSY = 0.5, 20.0  # seconds
_SEEING_THROUGH = 6.0  # seconds for which a commit holds back the news that the mesh has failed
RENEWAL = 1.0  # seconds between a running save's signs of life
PIN_LAPSES = 15 * 60.0  # seconds of silence from a driver on another machine

Label = str | None  # an array's key in a saved dict, or None if it was saved alone


class Interrupted(StoreError):
    """A disk went away, or lost chunks, during a save. Another attempt may do without it."""


class Version(NamedTuple):
    """What one save wrote. It never changes, but it goes when a newer one has been committed."""

    name: str
    folder: str
    arrays: dict[Label, Saved]

    @classmethod
    def of(cls, record: Document) -> "Version":
        folder = version_folder(key_of(record["name"]), record["version"])
        return cls(record["name"], folder, {k: Saved.of(saved) for k, saved in record["arrays"]})


class Catalog:
    """It lasts for one operation. `copies` is how many disks each chunk must be on."""

    def __init__(self, fleet: Fleet, copies: int) -> None:
        self.fleet, self.copies = fleet, copies
        self.current: dict[str, str] = {}  # the folders that this operation's commits left current
        self._view: View | None = None

    def view(self) -> View:
        if self._view is None or not self.fleet.silent.isdisjoint(self._view.seats):
            view = self.fleet.run(membership.survey(list(self.fleet.addresses)))
            if not view.roster.epoch and any(self.fleet.ask(list(view.seats), "versions").values()):
                raise NoQuorum("its disks hold chunks, but none has a sound roster")
            self._view = view
        return self._view

    def answering(self) -> list[str]:
        """The disks that answer. Unlike `view`, it raises only the library's own errors."""
        return list(self.persist("reach the store", self.view).seats)

    def persist(self, doing: str, attempt: Callable[[], _T]) -> _T:
        """Try a few times, since a refusal may only mean that the roster is being changed."""
        start, pause = time.monotonic(), 0.01
        while True:
            try:
                return attempt()
            except NoQuorum as error:
                self._view, patience = None, _WHILE_BUSY if isinstance(error, Busy) else _PATIENCE
                if time.monotonic() - start > patience and pause > 0.04:
                    raise StoreError(f"cannot {doing}: {error}{self.fleet.troubles()}") from None
            self.fleet.check()
            time.sleep(random.uniform(0, pause := min(2 * pause, 2.0)))

    def ready(self, without: Sequence[str] = (), dead: Sequence[str] = ()) -> Roster:
        """The roster, once it has been founded, joined by new disks and put right if need be."""
        for _ in range(3):
            view = self.view()
            if len(view.seats) < self.copies:
                raise NoQuorum(
                    f"two copies need two machines' disks, and only {len(view.seats)} answered"
                    if self.copies > 1
                    else "the store cannot be reached"
                )
            if view.is_ready(members := view.wanted([*without, *dead])):
                return view.roster
            self._view = None
            self.fleet.run(membership.change(view, members, nonce(), dead))
        raise NoQuorum("its disks could not all be brought up to date")

    def find(self, name: str) -> Version:
        key = key_of(name)
        found = self._read(f"load {name!r}", lambda roster: records.look_up(roster, key))
        if found is None or found.record["arrays"] is None:
            raise NotSavedError(f"nothing is saved as {name!r} in this store")
        return Version.of(found.record)

    def versions(self) -> list[Version]:
        entries, _ = self._read("list the store", records.look_up_all) or ({}, None)
        found = (entry["record"] or records.NOTHING for entry in entries.values())
        return sorted(Version.of(record) for record in found if record["arrays"] is not None)

    def remove(self, name: str) -> None:
        self.find(name)
        doing = f"remove {name!r}"
        self._commit(doing, name, self._reserve(doing, name), None)

    @contextlib.contextmanager
    def saving(self, name: str) -> Iterator[Version]:
        """A new version for the block to fill. It is committed if the block ends well."""
        doing = f"save {name!r}"
        stamp = self._reserve(doing, name)
        folder = version_folder(key_of(name), stamp)
        version, disks = Version(name, folder, {}), self.answering()
        with self._leased(folder):
            try:
                yield version
            except BaseException as error:
                self._clear_up(disks, folder)  # never offered, so it cannot win
                if isinstance(error, StoreError) and self._is_replaced(name, stamp):
                    return
                raise
            self._commit(doing, name, stamp, list(version.arrays.items()))

    def collect(self, key: str, found: Found, held: dict[str, dict[str, float]]) -> None:
        """Remove those versions of one name that can never be current again, unless pinned."""
        outdated = [
            (disk, "drop", folder)
            for disk, folders in held.items()
            for folder in folders
            if split_version(folder)[0] == key and found.outdates(split_version(folder)[1])
        ]
        # The pins must be read after the record was settled; see pins.py.
        pinned = self.pinned() if outdated else set()
        self.fleet.each([call for call in outdated if call[2] not in pinned])

    def pin(self, names: Sequence[str]) -> bool:
        """Make or renew pins, and say whether enough disks took them."""
        roster = self.persist("reach the store", self.view).roster
        return len(self.fleet.ask(roster.members, "pin", names)) >= roster.to_write

    def unpin(self, names: Sequence[str]) -> bool:
        """Remove pins, and the versions that only they kept. False if a disk was not reached."""
        roster, seats = self.view()
        results = self.fleet.each([(disk, "unpin", names) for disk in roster.members])
        for key, stamp in {split_version(pinned_version(name)) for name in names}:
            found = self.fleet.run(records.look_up(roster, key))
            if found.record["version"] != stamp:
                found = self.fleet.run(records.settle(roster, key, *found[:2]))
                self.collect(key, found, self.fleet.ask(list(seats), "versions"))
        return not any(isinstance(x, (TimeoutError, ConnectionError)) for x in results)

    def pinned(self) -> set[str]:
        """The versions that are being read. Pins that have lapsed are removed on the way."""
        roster, ages = self.view().roster, dict[str, float]()
        replies = self.fleet.ask(roster.members, "pins")
        if len(replies) <= len(roster.members) - roster.to_write:
            raise NoQuorum("too few disks answered to tell which versions are being read")
        for name, age in (item for reply in replies.values() for item in reply.items()):
            ages[name] = min(age, ages.get(name, age))
        alive = {name: is_holder_alive(name) for name in ages}
        live = {x for x in ages if (ages[x] < PIN_LAPSES if alive[x] is None else alive[x])}
        if lapsed := ages.keys() - live:
            self.fleet.ask(list(replies), "unpin", sorted(lapsed))
        return set(map(pinned_version, live))

    def _read(self, doing: str, procedure: Callable[[Roster], Procedure[_T]]) -> _T | None:
        """None if the store is new."""

        def attempt() -> _T | None:
            view = self.view()
            if view.roster.epoch:
                return self.fleet.run(procedure(view.roster))
            return None

        return self.persist(doing, attempt)

    def _reserve(self, doing: str, name: str) -> str:
        key = key_of(name)

        def attempt() -> str:
            stamp = self.fleet.run(records.reserve(self.ready(), key, time.time_ns(), nonce()))
            self.ready()  # a disk may have fallen silent, and must then be given no chunks
            return stamp

        return self.persist(doing, attempt)

    def _commit(self, doing: str, name: str, stamp: str, arrays: object) -> None:
        # The caller should learn the outcome, as its arrays may come from the version that goes.
        self.fleet.check = _after_a_while(self.fleet.check)
        key, record = key_of(name), {"name": name, "version": stamp, "arrays": arrays}
        try:
            found = self.persist(
                f"be sure to {doing}, so a load may give the old version or the new",
                lambda: self.fleet.run(records.commit(self.ready(), key, record)),
            )
        except records.Overtaken:
            raise Interrupted(
                f"cannot {doing}: it was silent for so long that it was cleaned up; try again"
            ) from None
        self._note_current(name, found)
        with contextlib.suppress(NoQuorum, MeshError):  # it is committed, and a repair can clear up
            self.collect(key, found, self.fleet.ask(list(self.view().seats), "versions"))

    def _note_current(self, name: str, found: Found) -> None:
        if found.record["arrays"] is not None:
            self.current[name] = version_folder(key_of(name), found.record["version"])

    def _is_replaced(self, name: str, stamp: str) -> bool:
        """Whether a save that began later has committed, and so has removed this one's folder."""
        key = key_of(name)
        with contextlib.suppress(NoQuorum):
            found = self.fleet.run(records.look_up(roster := self.view().roster, key))
            if found.record["version"] > stamp:
                found = self.fleet.run(records.settle(roster, key, *found[:2]))
                self._note_current(name, found)
                return found.settled
        return False

    @contextlib.contextmanager
    def _leased(self, folder: str) -> Iterator[None]:
        members, ended = self.view().roster.members, threading.Event()

        def renew() -> None:
            with contextlib.suppress(MeshError):  # the save will hear of it too
                while not ended.wait(RENEWAL):
                    self.fleet.ask(members, "renew", folder)

        self.fleet.ask(members, "renew", folder)
        thread = threading.Thread(target=renew, name="skerry-lease", daemon=True)
        thread.start()
        try:
            yield
        finally:
            ended.set()
            thread.join(RENEWAL)
            self._clear_up(members, folder, keep_chunks=True)

    def _clear_up(self, disks: Sequence[str], folder: str, keep_chunks: bool = False) -> None:
        """The mesh's failure ends this wait, but must not replace the exception that led here:
        under "recover" it would start the save again, and a Ctrl-C would be lost."""
        with contextlib.suppress(MeshError):
            self.fleet.ask(disks, "drop", folder, keep_chunks)


def _after_a_while(check: Callable[[], object]) -> Callable[[], object]:
    start = time.monotonic() + _SEEING_THROUGH
    return lambda: time.monotonic() > start and check()


def nonce() -> str:
    return secrets.token_hex(4)
