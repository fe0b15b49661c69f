"""Claims in an object store, which has no locks, and cannot recall a request.

Each writer leaves a file of its own, a *lease*, and goes on only if it then sees no other that is
still being renewed. A writer that was only paused may still have requests on their way when its
lease is taken over. So before it sends any, its lease says what they are:

- A copy is harmless once its source has gone, so the next writer first takes that draft away.
- A deletion or an upload cannot be made harmless. Such a lease is taken over only if its holder is
  known to be dead, and otherwise the next writer is refused.
"""

import contextlib
import json
import os
import posixpath
import secrets
import threading
from collections import defaultdict, deque
from collections.abc import Iterable, Iterator
from contextvars import ContextVar
from posixpath import join
from typing import Any

from skerry import linux
from skerry.errors import StoreError
from skerry.io.formats import errands, folders, zarrs
from skerry.io.formats.folders import CLAIM, DRAFT, NEW, PATIENCE, UNTOUCHED, WHOLE

LEASES = f"{CLAIM}s"  # the folder that they are in
_KEPT = "-kept"  # ends the name of a draft that has been taken from its writer
_held = ContextVar[tuple["Lease", ...]]("leases", default=())
_in_use = set[str]()  # the names of those that this process holds or waits for
# Writers whose last requests have had time to land. Their other leases need not lapse in turn.
_long_dead = deque[bytes](maxlen=16)


class Lease:
    """On `folder` in `tree`, which is one of `trees.Objects`."""

    def __init__(self, tree: Any, folder: str) -> None:
        self._tree, self._folder, self._own = tree, folder, secrets.token_hex(8)
        self._key, self._location = join(folder, LEASES, self._own), tree.location_of(folder)
        self._writing = threading.RLock()
        self._renewed: float | None = None  # when it last was, while we hold it
        self._drafts: frozenset[str] = frozenset()  # that we copy from, relative to its folder
        self._is_final = False  # we may have sent what cannot be made harmless
        self._is_unanswered = False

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
            _in_use.discard(self._own)
            self._tree.clear_up(self._withdraw)

    def _take(self) -> None:
        """Of those that see each other, all but the first by name withdraw until they see none.
        Left to chance, none of a hundred would ever be alone."""
        silences: dict[str, folders.Silence] = defaultdict(folders.Silence)
        tree, claims, is_next = self._tree, posixpath.dirname(self._key), True
        while True:
            errands.check_is_wanted()
            began = folders.now()
            if is_next:
                self._write()
            if not (others := set(tree.keys(claims)) - {self._own}):
                if is_next:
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
            errands.wait_for_claim(0.05 + secrets.randbelow(450) / 1000)

    def _fence_off(self, key: str, sign: bytes) -> None:
        """See to it that nothing which a silent writer has sent can land."""
        try:
            told = json.loads(sign)
            drafts = [posixpath.normpath(join(self._folder, x)) for x in told["drafts"]]
            is_final, process = told["is_final"], told["process"]
        except (ValueError, KeyError, TypeError):  # an earlier version's says nothing
            return
        if _has_ended(process):
            _long_dead.append(json.dumps(process).encode())
            return
        if process == _process() and posixpath.basename(key) not in _in_use:
            is_final = False  # we could not withdraw it, but have long stopped sending
        if is_final or any(draft.startswith("../") for draft in drafts):
            raise StoreError(
                f"another program has stopped while it holds {self._tree.name_of(key)}, and may "
                f"yet delete or replace what we wrote, so nothing was written. Let it finish, or "
                f"make sure that it has ended and delete that file. Then write again"
            )
        for draft in drafts:
            if posixpath.basename(draft).startswith((DRAFT, NEW)):
                _take_away(self._tree, draft)

    def _write(self) -> None:
        told = {"drafts": sorted(self._drafts), "is_final": self._is_final, "process": _process()}
        try:
            self._tree.write(self._key, json.dumps(told | {"sign": secrets.token_hex(8)}).encode())
        except Exception as error:
            if type(error).__name__ == "PermissionDeniedError":  # as obstore calls it
                raise PermissionError(str(error)) from None
            raise

    def _delete(self, key: str) -> None:
        self._tree.wait(zarrs.delete_key(self._tree.store, key))

    def _renew(self) -> None:
        with self._writing:
            self.check()  # one that has lapsed may be another's by now
            began = folders.now()
            self._write()
            self.check()  # and it may have lapsed before this write landed
            self._renewed = began

    def check(self) -> None:
        if (renewed := self._renewed) is None or folders.now() - renewed > PATIENCE * 0.75:
            raise StoreError(f"our claim on {self._tree.store} could not be renewed in time")

    def _withdraw(self) -> None:
        """If a request got no answer, the lease is left to lapse, and the next writer fences."""
        with self._writing:
            self._renewed, self._is_final = None, False
            if self._is_unanswered:
                self._write()
            else:
                self._delete(self._key)

    def announce(self, draft: str | None) -> None:
        """We are about to copy from the draft at this location, or else to do what is final."""
        with self._writing:
            before = self._drafts, self._is_final
            if draft is None:
                self._is_final = True
            else:
                self._drafts |= {posixpath.relpath(join("/", draft), join("/", self._location))}
            try:
                if (self._drafts, self._is_final) != before:
                    self._renew()
            except BaseException:
                self._drafts, self._is_final = before
                raise

    def covers(self, folder: str, keys: Iterable[str]) -> bool:
        """Whether any of the keys within the location `folder` is in its own folder."""
        return any(join(folder, key).startswith(self._location) for key in keys)

    def settle(self, is_answered: bool) -> None:
        """Our requests have all ended. The next renewal says so."""
        self._is_final = False
        self._is_unanswered |= not is_answered


def held() -> tuple[Lease, ...]:
    """By the caller, on whichever store."""
    return _held.get()


def _take_away(tree: Any, draft: str) -> None:
    """One that may be the only copy is kept under another name. Several writers may do this at
    once. What says that a draft is whole arrives last, and leaves first."""
    keys = tree.keys(draft)
    marks = [*zarrs.metadata_in_order(keys), *({UNTOUCHED, WHOLE} & set(keys))]
    batches = [set(keys) - set(marks), *([key] for key in marks)]
    if posixpath.basename(draft).startswith(NEW) and set(marks) - {UNTOUCHED}:
        with contextlib.suppress(FileNotFoundError):  # it is being deleted, so it is not needed
            for batch in batches:
                tree.publish(draft, draft + _KEPT, batch)
    for batch in reversed(batches):
        tree.delete(draft, batch)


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
