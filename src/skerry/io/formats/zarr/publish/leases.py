"""Claims in an object store, which has no locks, and cannot recall a request.

Each writer leaves a file of its own, a *lease*, and goes on only if it then sees no other that is
still being renewed. A writer that was only paused may still have requests on their way when its
lease is taken over. So before it sends any, its lease says what they are:

- A copy is harmless once its source has gone, so the next writer first takes that staged write
away.
- So is a deletion of metadata once it has been fenced, where the store allows that; see `fencing`.
- A deletion of a chunk cannot be made harmless. So the lease names the chunks, and nobody may write
  those while it is there. A lease that is taken over stays, under another name, until its writer
  wakes or a person deletes it.
- Nor can an upload, or any other deletion of metadata, and those would spoil any write. Such a
  lease is never taken over, and the next writer is refused.

That a writer is dead, or has long been silent, says nothing of the requests that it has sent.
"""

import contextlib
import json
import os
import posixpath
import secrets
import threading
from collections import defaultdict, deque
from collections.abc import Iterable, Iterator, Sequence
from contextvars import ContextVar
from posixpath import join
from typing import Any

from skerry.errors import StoreError
from skerry.io.formats.publishing import folders, publish_steps
from skerry.io.formats.publishing.folders import (
    CLAIM,
    NEW,
    PATIENCE,
    STAGED_WRITE,
    UNTOUCHED,
    WHOLE,
)
from skerry.io.formats.zarr import stores
from skerry.system import linux

LEASES = f"{CLAIM}s"  # the folder that they are in
_KEPT = "-kept"  # ends the name of a staged write that has been taken from its writer
_LATE = "-late"  # ends the name of a lease that was taken from a writer who may wake
_held = ContextVar[tuple["Lease", ...]]("leases", default=())
_in_use = set[str]()  # the names of those that this process holds or waits for
_left_final = set[str]()  # those that it has given up with a final request unanswered
# Writers that are known to be dead. Their other leases need not lapse in turn.
_long_dead = deque[bytes](maxlen=16)


class Lease:
    """On `folder` in `tree`, which is an `Objects`."""

    def __init__(self, tree: Any, folder: str) -> None:
        self._tree, self._folder, self._location = tree, folder, tree.location_of(folder)
        self._names = [secrets.token_hex(8)]  # all that it has had, and last its present one
        self._writing = threading.RLock()
        self._renewed: float | None = None  # when it last was, while we hold it
        # Those that we copy from, relative to its folder.
        self._staged_writes: frozenset[str] = frozenset()
        self._is_final = False  # we may have sent what cannot be made harmless
        self._deleted: list[str] = []  # the chunks that we may be deleting, relative to its folder
        self._fenced: list[str] = []  # likewise, the metadata whose deletion can be fenced
        self._is_unanswered = self._is_lost = False
        self._late: dict[str, str] = {}  # chunks that others may yet delete, and their leases

    @property
    def _own(self) -> str:
        return self._names[-1]

    @property
    def _key(self) -> str:
        return join(self._folder, LEASES, self._own)

    @contextlib.contextmanager
    def held(self) -> Iterator[None]:
        before = _held.get()
        try:
            _in_use.add(self._own)
            self._take()
            _held.set((*before, self))
            with folders.renewing(self._renew):
                yield
        finally:
            _held.set(before)
            _in_use.difference_update(self._names)
            self._tree.clear_up(self._withdraw)

    def _take(self) -> None:
        """Of those that see each other, all but the first by name withdraw until they see none.
        Left to chance, none of a hundred would ever be alone."""
        silences: dict[str, folders.Silence] = defaultdict(folders.Silence)
        tree, claims, is_next = self._tree, posixpath.dirname(self._key), True
        began = folders.now()
        while True:
            publish_steps.check_is_wanted()
            earlier, began = began, folders.now()
            if _is_too_long(began - earlier):  # whoever found it silent may yet delete that file
                self._delete(self._key)
                self._rename()
            if is_next:
                self._write()
            names = set(tree.keys(claims))
            late = {name for name in names if name.endswith(_LATE)}
            if not (others := names - late - {self._own}):
                if is_next:
                    self._note_late_deletions(join(claims, name) for name in late)
                    self._renewed = began
                    return
                is_next = True
                continue
            if is_next and min(others) < self._own:
                is_next = False
                self._delete(self._key)
            for other in others:
                sign = tree.read(join(claims, other))  # None may be of one that is coming back
                is_silent = silences[other].is_too_long(sign)
                if sign is not None and (is_silent or any(x in sign for x in [*_long_dead])):
                    self._fence_off(join(claims, other), sign)
                    self._delete(join(claims, other))
            publish_steps.wait_for_claim(0.05 + secrets.randbelow(450) / 1000)

    def _rename(self) -> None:
        self._names.append(secrets.token_hex(8))
        _in_use.add(self._own)

    def _note_late_deletions(self, keys: Iterable[str]) -> None:
        for key in keys:
            with contextlib.suppress(ValueError, KeyError, TypeError):
                told = json.loads(self._tree.read(key) or b"")
                self._late |= {join(self._location, x): key for x in told["deleted"]}

    def _fence_off(self, key: str, sign: bytes) -> None:
        """See to it that nothing which a silent writer has sent can land."""
        try:
            told = json.loads(sign)
            staged_writes = [posixpath.normpath(join(self._folder, x)) for x in told["drafts"]]
            fenced = [posixpath.normpath(join(self._folder, x)) for x in told.get("fenced", ())]
            is_final, process, deleted = told["is_final"], told["process"], told.get("deleted")
        except (ValueError, KeyError, TypeError):  # an earlier version's says nothing
            return
        if has_ended := _has_ended(process):
            _long_dead.append(json.dumps(process).encode())
        elif process == _process() and (name := posixpath.basename(key)) not in _in_use:
            has_ended, is_final = True, name in _left_final  # We could not withdraw it.
        if is_final or any(x.startswith("../") for x in (*staged_writes, *fenced)):
            raise _stopped(self._tree.name_of(key))
        try:
            for metadata in stores.metadata_in_order(fenced):
                self._tree.salt(metadata)
        except NotImplementedError:  # We reach the store through another client than it did.
            raise _stopped(self._tree.name_of(key)) from None
        for staged_write in staged_writes:
            if posixpath.basename(staged_write).startswith((STAGED_WRITE, NEW)):
                _take_away(self._tree, staged_write)
        if deleted or not has_ended:
            self._tree.write(key + _LATE, sign)

    def _write(self) -> None:
        told = {
            "drafts": sorted(self._staged_writes),
            "is_final": self._is_final,
            "process": _process(),
        }
        told |= {"deleted": self._deleted, "fenced": self._fenced}
        try:
            self._tree.write(self._key, json.dumps(told | {"sign": secrets.token_hex(8)}).encode())
        except Exception as error:
            if type(error).__name__ == "PermissionDeniedError":  # as obstore calls it
                raise PermissionError(str(error)) from None
            raise

    def _delete(self, key: str) -> None:
        self._tree.delete_unannounced(key)

    def _renew(self) -> None:
        with self._writing:
            began = folders.now()
            if not self.has_lapsed():
                self._write()
            if self.has_lapsed():  # perhaps before that write landed
                self._take_again()
            else:
                self._renewed = began

    def _take_again(self) -> None:
        """After a pause. Whoever takes a lease over renames it, and then looks for others. So if
        that has not been done once we have a new one, nobody has got in, and nobody now can."""
        if self._renewed is not None and not self._is_lost:
            lapsed, began, self._is_lost = self._own, folders.now(), True
            self._rename()
            self._write()
            there = set(self._tree.keys(join(self._folder, LEASES)))
            self._delete(join(self._folder, LEASES, lapsed))
            if {lapsed, self._own} <= there and lapsed + _LATE not in there:
                self._renewed, self._is_lost = began, False
        if self.has_lapsed():
            raise StoreError(f"our claim on {self._tree.store} could not be renewed in time")

    def has_lapsed(self) -> bool:
        return (renewed := self._renewed) is None or _is_too_long(folders.now() - renewed)

    def keep(self) -> None:
        """It raises if the lease has lapsed, and may be another's by now."""
        with self._writing:
            if self.has_lapsed():
                self._take_again()

    def _withdraw(self) -> None:
        """If a request got no answer, the lease is left to lapse, and the next writer fences."""
        with self._writing:
            may_be_taken = self.has_lapsed() or len(self._names) > 1
            may_be_taken &= self._renewed is not None
            self._renewed = None
            if self._is_unanswered:
                _left_final.update(self._names * self._is_final)
                self._write()
                return
            self._delete(self._key)
            for name in self._names if may_be_taken else ():
                self._delete(join(self._folder, LEASES, name + _LATE))

    def announce(self, staged_write: str, deleted: Sequence[str]) -> None:
        """We are about to copy from the staged write at this location, or to delete the chunks at
        these, or else to do what is final."""
        with self._writing:
            before = self._staged_writes, self._is_final, self._deleted
            if staged_write:
                self._staged_writes |= {self._relative(staged_write)}
            elif deleted:
                self._deleted = [*self._deleted, *map(self._relative, deleted)]
            else:
                self._is_final = True
            try:
                if (self._staged_writes, self._is_final, self._deleted) != before:
                    self._renew()
            except BaseException:
                self._staged_writes, self._is_final, self._deleted = before
                raise

    def announce_fenced(self, metadata: Sequence[str]) -> None:
        """We are about to delete the metadata at these locations, in a way that can be fenced."""
        if metadata:
            with self._writing:
                self._fenced = [*self._fenced, *map(self._relative, metadata)]
                self._renew()

    def _relative(self, location: str) -> str:
        return posixpath.relpath(join("/", location), join("/", self._location))

    def covered(self, folder: str, keys: Iterable[str]) -> list[str]:
        """The locations of those keys within the location `folder` that are in its own folder."""
        return [x for key in keys if (x := join(folder, key)).startswith(self._location)]

    def settle(self, is_answered: bool) -> None:
        """Our requests have all ended. The next renewal says so."""
        self._is_unanswered |= not is_answered
        if not self._is_unanswered:
            self._is_final, self._deleted, self._fenced = False, [], []


def held() -> tuple[Lease, ...]:
    """By the caller, on whichever store."""
    return _held.get()


def refuse_if_deleted_late(folder: str, keys: Iterable[str]) -> None:
    """For keys within the location `folder` that the caller is about to write, under its leases."""
    doomed = [lease for lease in held() if lease._late]
    chunks = {join(folder, key) for key in keys} if doomed else set()
    files = {x._tree.name_of(x._late[chunk]) for x in doomed for chunk in chunks & x._late.keys()}
    if files:
        raise _stopped(" and ".join(sorted(files)))


def _is_too_long(silence: float) -> bool:
    return silence > PATIENCE * 0.75


def _stopped(lease: str) -> StoreError:
    return StoreError(
        f"another program has stopped while it holds {lease}, and may yet delete or replace what "
        f"we wrote, so nothing was written. Let it finish, or make sure that it has ended and "
        f"delete that file. Then write again"
    )


def _take_away(tree: Any, staged_write: str) -> None:
    """One that may be the only copy is kept under another name. Several writers may do this at
    once. What says that a staged write is whole arrives last, and leaves first."""
    keys = tree.keys(staged_write)
    marks = [*stores.metadata_in_order(keys), *({UNTOUCHED, WHOLE} & set(keys))]
    batches = [set(keys) - set(marks), *([key] for key in marks)]
    if posixpath.basename(staged_write).startswith(NEW) and set(marks) - {UNTOUCHED}:
        with contextlib.suppress(FileNotFoundError):  # it is being deleted, so it is not needed
            for batch in batches:
                tree.publish(staged_write, staged_write + _KEPT, batch)
    for batch in reversed(batches):
        tree.delete(staged_write, batch)


def _process(pid: int | None = None) -> list[Any]:
    """What tells it from every other, on any machine."""
    pid = pid or os.getpid()
    started = linux.stat_of(pid)[19]
    return [folders._kernel().decode(), os.readlink("/proc/self/ns/pid"), os.getuid(), pid, started]


def _has_ended(process: Any) -> bool:
    """We can know that only of our own account's, on this machine."""
    if not isinstance(process, list) or process[:3] != _process()[:3] or len(process) != 5:
        return False
    try:
        return _process(process[3]) != process or linux.stat_of(process[3])[0] == "Z"
    except (FileNotFoundError, ProcessLookupError):
        return True
