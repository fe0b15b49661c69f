"""A store's names and versions: all that surrounds the writing and reading of chunks."""

import contextlib
import errno
import random
import secrets
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple, TypeVar

from skerry.errors import MeshError, NotSavedError, StoreError
from skerry.io.store.disks.fleet import Fleet
from skerry.io.store.disks.keys import key_of, split_version, version_folder
from skerry.io.store.format.manifest import Saved
from skerry.io.store.protocol import membership, records
from skerry.io.store.protocol.membership import View
from skerry.io.store.protocol.records import Found
from skerry.io.store.protocol.terms import Busy, Document, NoQuorum, Procedure, Roster

_T = TypeVar("_T")
_PATIENCE, _WHILE_BUSY = 0.5, 20.0  # seconds
_SEEING_THROUGH = 6.0  # seconds for which a commit holds back the news that the mesh has failed
_LASTING = {errno.ENOSPC, errno.EDQUOT, errno.EFBIG, errno.EROFS, errno.EACCES}
RENEWAL = 1.0  # seconds between a running save's signs of life


class Interrupted(StoreError):
    """A disk went away, or lost chunks, during a save. Another attempt may do without it."""


class Version(NamedTuple):
    """What one save wrote. It never changes, but it goes when a newer one has been committed."""

    name: str
    folder: str
    arrays: dict[str | None, Saved]  # an array that was saved alone is under None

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
    def saving(self, name: str) -> Iterator["Draft"]:
        """A new version for the block to fill. It is committed if the block ends well."""
        doing = f"save {name!r}"
        stamp = self._reserve(doing, name)
        folder = version_folder(key_of(name), stamp)
        draft = Draft(self.fleet, Version(name, folder, {}), sorted(self.view().seats))
        with self._leased(folder):
            try:
                yield draft
                draft.finish()
            except BaseException as error:
                self._clear_up(draft.disks, folder)  # never offered, so it cannot win
                if isinstance(error, StoreError) and self._is_replaced(name, stamp):
                    return
                raise
            self._commit(doing, name, stamp, list(draft.version.arrays.items()))

    def collect(self, key: str, found: Found, held: dict[str, dict[str, float]]) -> None:
        """Remove those versions of one name that can never be current again."""
        self.fleet.each(
            [
                (disk, "drop", folder)
                for disk, folders in held.items()
                for folder in folders
                if folder.startswith(key) and found.outdates(split_version(folder)[1])
            ]
        )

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
            raise StoreError(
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


class Draft:
    """A version that is being written, and the disks that it may use."""

    def __init__(self, fleet: Fleet, version: Version, disks: list[str]) -> None:
        self._fleet, self.version, self.disks = fleet, version, disks

    def begin(self, metadata: dict[str, str]) -> None:
        """Make the folders, once `version` has its arrays."""
        homes = {home for x in self.version.arrays.values() for pair in x.homes for home in pair}
        used = homes or {self.disks[0]}
        if len(begun := self._fleet.ask(list(used), "begin", metadata)) < len(used):
            raise self.failure([(disk, self._fleet.errors[disk]) for disk in used - begun.keys()])

    def finish(self) -> None:
        """Sync the folders, and see that no disk has lost chunks meanwhile."""
        expected = Counter(
            (home, "finish", saved.folder)
            for saved in self.version.arrays.values()
            for index in saved.indices()
            for home in saved.homes[saved.block_of(index)]
        )
        for (call, count), found in zip(expected.items(), self._fleet.each(list(expected))):
            if found != count:
                short = OSError(f"only {found} of {count} chunks are there")
                raise self.failure([(call[0], found if isinstance(found, OSError) else short)])

    def failure(self, causes: Sequence[tuple[str, OSError]]) -> StoreError:
        """The error to raise, given some disks' own. Clearing up will not wait for silent ones."""
        self._fleet.silent.update(disk for disk, error in causes if isinstance(error, TimeoutError))
        lines = sorted({f"\n  {disk}: {error}" for disk, error in causes})[:8]
        codes = {error.errno for _, error in causes}
        is_only_disk_stuck = errno.ETIMEDOUT in codes and len(self.disks) == 1
        kind = StoreError if codes & _LASTING or is_only_disk_stuck else Interrupted
        return kind(
            f"cannot save {self.version.name!r}; any earlier version is unharmed{''.join(lines)}"
        )


def _after_a_while(check: Callable[[], object]) -> Callable[[], object]:
    start = time.monotonic() + _SEEING_THROUGH
    return lambda: time.monotonic() > start and check()


def nonce() -> str:
    return secrets.token_hex(4)
