"""A store's names and versions: all that surrounds the writing and reading of chunks."""

import contextlib
import logging
import random
import secrets
import threading
import time
from collections.abc import Callable, Container, Iterable, Iterator, Mapping, Sequence
from typing import TYPE_CHECKING, Any, NamedTuple, TypeVar

from skerry.errors import MeshError, NotSavedError, StoreError
from skerry.io.store.disks.fleet import Fleet
from skerry.io.store.disks.keys import (
    is_holder_alive,
    pinned_version,
    split_version,
    this_holder,
    version_folder,
)
from skerry.io.store.disks.volume import FULL
from skerry.io.store.format.manifest import Saved
from skerry.io.store.format.schema import Record
from skerry.io.store.owners import VARIABLE, Name, Person
from skerry.io.store.protocol import membership, records
from skerry.io.store.protocol.membership import View
from skerry.io.store.protocol.records import Found
from skerry.io.store.protocol.terms import Busy, Document, NoQuorum, Procedure, Roster, just_above
from skerry.net.threads import in_background
from skerry.net.watchdog import Watchdog

if TYPE_CHECKING:
    from skerry.io.store.places import Store

_log = logging.getLogger("skerry")

_T = TypeVar("_T")
_PATIENCE, _WHILE_BUSY = 0.5, 20.0  # seconds
_SEEING_THROUGH = 6.0  # seconds for which a commit holds back the news that the mesh has failed
RENEWAL = 1.0  # seconds between a running save's signs of life
# Seconds of silence from a driver on another machine. It may only be suspended, and one that is
# killed has its pins removed at once, so this is only for those that die with their machine or job.
PIN_LAPSES = 7 * 24 * 3600.0

Label = str | None  # an array's key in a saved dict, or None if it was saved alone


class Interrupted(StoreError):
    """A disk went away, or lost chunks, during a save. Another attempt may do without it."""


class Version(NamedTuple):
    """What one save wrote. It never changes, but it goes when a newer one has been committed."""

    name: str
    folder: str
    arrays: dict[Label, Saved]
    ticket: str = ""  # shows the disks that its owner has shared it with whoever found it

    @classmethod
    def of(cls, name: str, key: str, record: Document) -> "Version":
        try:
            parsed = Record.of(record)
        except ValueError as error:
            raise StoreError(f"the record of {name!r} makes no sense: {error}") from None
        folder = version_folder(key, parsed.version)
        return cls(name, folder, dict(parsed.arrays or ()), parsed.ticket)

    @property
    def nbytes(self) -> int:
        return sum(saved.nbytes for saved in self.arrays.values())


class Catalog:
    """It lasts for one operation. `copies` is how many disks each chunk must be on."""

    def __init__(self, fleet: Fleet, copies: int, person: Person, store: "Store") -> None:
        self.fleet, self.copies, self.person, self.store = fleet, copies, person, store
        self.current: dict[str, str] = {}  # the folders that this operation's commits left current
        self.gives_way = False  # to jobs, as nobody is waiting for this operation
        self.collects = True  # a commit removes the version that it replaces before it returns
        self.pin_lapses = PIN_LAPSES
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
        waiting, pause = Watchdog(_PATIENCE, blocking=_WHILE_BUSY), 0.01
        while True:
            try:
                return attempt()
            except NoQuorum as error:
                self._view = None
                waiting.limit = _WHILE_BUSY if isinstance(error, Busy) else _PATIENCE
                if waiting.expired() and pause > 0.04:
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
            if self.person.is_guest:
                self.delegate("convene")
                if not self.view().roster.epoch:
                    raise Busy("a new store needs all its disks to answer once")
                return self.view().roster
            if not view.roster.epoch:
                self.store.found(self.fleet)
            self.fleet.run(membership.change(view, members, nonce(), dead))
        raise NoQuorum("its disks could not all be brought up to date")

    def delegate(self, method: str) -> Any:
        """Have one of the servers do what a guest may not. None if that could not be done."""
        disks = self.answering()
        for disk in random.sample(disks, min(2, len(disks))):
            for answer in self.fleet.ask([disk], method).values():
                self._view = None
                return answer
        return None

    def find(self, name: str) -> Version:
        resolved, record = self._resolve(f"load {name!r}", name)
        return Version.of(name, resolved.key, record)

    def versions(self) -> list[Version]:
        """Everybody's, unless the disks show a guest only some."""
        entries, _ = self._read("list the store", records.look_up_all) or ({}, None)
        return self._listed((key, entry["record"]) for key, entry in entries.items())

    def retired(self) -> list[tuple[Version, float]]:
        """The versions that only pins keep, each with the seconds since one was last renewed."""
        doing = "list the store"
        members = self.persist(doing, self.view).roster.members
        replies = self.fleet.ask(members, "retired")
        known = {folder: record for reply in replies.values() for folder, record in reply.items()}
        ages = self.persist(doing, self.pinned) if known else {}
        known = {folder: record for folder, record in known.items() if folder in ages}
        # As with any record, whoever reads it brings it to the disks that lack it.
        self.fleet.each(
            [(d, "retire", *x) for x in known.items() for d in replies if x[0] not in replies[d]]
        )
        versions = self._listed((split_version(x)[0], record) for x, record in known.items())
        return [(version, ages[version.folder]) for version in versions]

    def _listed(self, entries: Iterable[tuple[str, Document | None]]) -> list[Version]:
        """One record that makes no sense must not hide the others."""
        versions = []
        for key, record in entries:
            try:
                if record and record["arrays"] is not None:
                    versions.append(Version.of(self.person.calls(key, record), key, record))
            except (StoreError, LookupError, TypeError, ValueError) as error:
                _log.info("skerry: the store's record %s is passed over: %s", key, error)
        return sorted(versions, key=lambda version: (version.name, version.folder))

    def remove(self, name: str) -> None:
        doing = f"remove {name!r}"
        target, _ = self._resolve(doing, name)
        self._claim(doing, target)
        self._commit(doing, target, {"version": self._reserve(doing, target), "arrays": None})

    def share(self, name: str, readers: Sequence[str]) -> None:
        """Say who else may read a name, now and when it is saved over."""
        doing, target = f"share {name!r}", self.person.parse(name)
        if not target.space:
            raise StoreError(f"cannot {doing}: all who can read this store can read it already")
        self._claim(doing, target)

        def attempt() -> None:
            roster = self.ready()
            latest = self.fleet.run(records.look_up(roster, target.key))
            if latest.record["arrays"] is None:
                raise NotSavedError(f"you have saved nothing as {name!r} in this store")
            # Only a settled record may be amended, or an abandoned save might be brought back.
            latest = self.fleet.run(records.settle(roster, target.key, *latest[:2]))
            at, record = just_above(latest.stamp, nonce()), latest.record | {"readers": [*readers]}
            if latest.settled:
                latest = self.fleet.run(records.settle(roster, target.key, at, record))
            if not (latest.settled and latest.stamp == at):
                raise NoQuorum("too few disks took the change")

        self.persist(doing, attempt)

    @contextlib.contextmanager
    def saving(self, name: str) -> Iterator[Version]:
        """A new version for the block to fill. It is committed if the block ends well."""
        doing, target = f"save {name!r}", self.person.parse(name)
        self.persist(doing, self.ready)
        self._claim(doing, target)
        stamp = self._reserve(doing, target)
        folder = version_folder(target.key, stamp)
        version, disks = Version(name, folder, {}), self.answering()
        with self._leased(folder):
            try:
                yield version
                readers = self._claim(doing, target).get("readers", [])  # as they are by now
            except BaseException as error:
                self._clear_up(disks, folder)  # never offered, so it cannot win
                if isinstance(error, StoreError) and self._is_replaced(target, stamp):
                    return
                raise
            arrays = list(version.arrays.items())
            self._commit(doing, target, {"version": stamp, "arrays": arrays, "readers": readers})

    def collect(self, key: str, latest: Found, held: dict[str, dict[str, float]]) -> None:
        """Remove those versions of one name that can never be current again, unless pinned."""
        outdated = [
            (disk, "drop", folder)
            for disk, folders in held.items()
            for folder in folders
            if split_version(folder)[0] == key and latest.outdates(split_version(folder)[1])
        ]
        # The pins must be read after the record was settled; see pins.py.
        pinned = self.pinned() if outdated else {}
        self.fleet.each([call for call in outdated if call[2] not in pinned])

    def clear_replaced(self, key: str, latest: Found | None = None) -> None:
        """Remove what a name's current record has replaced. A guest can, only if it is theirs."""
        roster, seats = self.view()
        if not (latest := latest or self.fleet.run(records.look_up(roster, key))).settled:
            latest = self.fleet.run(records.settle(roster, key, *latest[:2]))
        self.collect(key, latest, self.fleet.ask(list(seats), "versions"))

    def pin(self, tickets: Mapping[str, str]) -> bool:
        """Make or renew pins, each with its version's ticket. False if no disk may be written."""
        roster = self.persist("reach the store", self.view).roster
        takers = self.fleet.ask(roster.members, "pin", tickets)
        if self.fleet.silent.issuperset(self.fleet.addresses):  # or the workers would wait again
            raise StoreError(f"the store has stopped answering{self.fleet.troubles()}")
        if not takers and any(error.errno in FULL for error in self.fleet.errors.values()):
            raise StoreError(
                f"the store is too full to note that a version is being read, so making room "
                f"might destroy it. Make some room, then load again{self.fleet.troubles()}"
            )
        return bool(takers)

    def unpin(self, wanted: Container[str]) -> bool:
        """Remove this process's other pins, and what only they kept. False if a disk was missed.

        The disks are asked what they have, so it does not matter how a pin came to be left there.
        """
        roster = self.view().roster
        replies = self.fleet.ask(roster.members, "pins", this_holder())
        names = sorted({pin for reply in replies.values() for pin in reply if pin not in wanted})
        reached = self.fleet.ask(list(replies), "unpin", names) if names else replies
        for key, stamp in {split_version(pinned_version(name)) for name in names}:
            if (latest := self.fleet.run(records.look_up(roster, key))).record["version"] != stamp:
                self.clear_replaced(key, latest)
        return len(reached) == len(roster.members)

    def pinned(self) -> dict[str, float]:
        """The versions that are being read, each with the seconds since a pin was last renewed.

        Pins that have lapsed are removed on the way.
        """
        roster, ages, versions = self.view().roster, dict[str, float](), dict[str, float]()
        replies = self.fleet.ask(roster.members, "pins")
        if len(replies) <= len(roster.members) - roster.to_write:
            raise NoQuorum("too few disks answered to tell which versions are being read")
        for name, age in (item for reply in replies.values() for item in reply.items()):
            ages[name] = min(age, ages.get(name, age))
        lapsed = []
        for name in sorted(ages, key=ages.__getitem__):
            is_alive = is_holder_alive(name)
            if ages[name] < self.pin_lapses if is_alive is None else is_alive:
                versions.setdefault(pinned_version(name), ages[name])
            else:
                lapsed.append(name)
        if lapsed:
            self.fleet.ask(list(replies), "unpin", lapsed)
        return versions

    def _record(self, doing: str, name: Name) -> Document:
        latest = self._read(doing, lambda roster: records.look_up(roster, name.key))
        return latest.record if latest else records.NOTHING

    def _resolve(self, doing: str, text: str) -> tuple[Name, Document]:
        """A name that this person has never used may be one from before names had owners."""
        name = self.person.parse(text)
        record = self._record(doing, name)
        if name == (text, self.person.name) and not record["version"]:
            record = self._record(doing, name := Name(text, ""))
        if record["arrays"] is None or not self.person.may_read(name, record):
            unless = ", or it is not shared with you" * (name.space not in ("", self.person.name))
            raise NotSavedError(f"nothing is saved as {text!r} in this store{unless}")
        return name, record

    def _claim(self, doing: str, name: Name) -> Document:
        """The record that a change would replace, if this person may make one."""
        person, record = self.person, self._record(doing, name)
        owner = name.space or (record.get("owner") if record["arrays"] is not None else None)
        if person.is_guest and owner != person.name:
            raise StoreError(f"cannot {doing}: it is not yours")
        if owner not in (None, person.name) and not person.overrules:
            raise StoreError(
                f"cannot {doing}: it belongs to {owner}, and you are {person.name}. Choose another "
                f"name; or, if you are the same person, set {VARIABLE}={owner}"
            )
        return record

    def _read(self, doing: str, procedure: Callable[[Roster], Procedure[_T]]) -> _T | None:
        """None if the store is new."""

        def attempt() -> _T | None:
            roster = self.view().roster
            return self.fleet.run(procedure(roster)) if roster.epoch else None

        return self.persist(doing, attempt)

    def _reserve(self, doing: str, name: Name) -> str:
        def attempt() -> str:
            stamp = self.fleet.run(records.reserve(self.ready(), name.key, time.time_ns(), nonce()))
            self.ready()  # a disk may have fallen silent, and must then be given no chunks
            return stamp

        return self.persist(doing, attempt)

    def _commit(self, doing: str, name: Name, fields: Document) -> None:
        # The caller should learn the outcome, as its arrays may come from the version that goes.
        check, seeing_through = self.fleet.check, Watchdog(_SEEING_THROUGH, blocking=_WHILE_BUSY)
        self.fleet.check = lambda: seeing_through.expired() and check()
        record = {"name": name.text, "owner": name.space or self.person.name} | fields
        try:
            latest = self.persist(
                f"be sure to {doing}, so a load may give the old version or the new",
                lambda: self.fleet.run(records.commit(self.ready(), name.key, record)),
            )
        except records.Overtaken:
            raise Interrupted(
                f"cannot {doing}: it was silent for so long that it was cleaned up; try again"
            ) from None
        self._note_current(name, latest)
        with contextlib.suppress(NoQuorum, MeshError):  # it is committed, and a repair can clear up
            if self.collects:
                self.clear_replaced(name.key, latest)

    def _note_current(self, name: Name, latest: Found) -> None:
        if latest.record["arrays"] is not None:
            self.current[name.text] = version_folder(name.key, latest.record["version"])

    def _is_replaced(self, name: Name, stamp: str) -> bool:
        """Whether a save that began later has committed, and so has removed this one's folder."""
        with contextlib.suppress(NoQuorum):
            latest = self.fleet.run(records.look_up(roster := self.view().roster, name.key))
            if latest.record["version"] > stamp:
                latest = self.fleet.run(records.settle(roster, name.key, *latest[:2]))
                self._note_current(name, latest)
                return latest.settled
        return False

    @contextlib.contextmanager
    def _leased(self, folder: str) -> Iterator[None]:
        members, ended = self.view().roster.members, threading.Event()

        def renew() -> None:
            with contextlib.suppress(MeshError):  # the save will hear of it too
                while not ended.wait(RENEWAL):
                    self.fleet.ask(members, "renew", folder)

        self.fleet.ask(members, "renew", folder)
        thread = in_background(renew)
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


def nonce() -> str:
    return secrets.token_hex(4)
