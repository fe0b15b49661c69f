"""What one mesh knows of each name, and so what its saves may replace; see protocol/order.py."""

import contextlib
import secrets
import threading
import time
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from dataclasses import dataclass

from skerry.errors import StoreError
from skerry.io.store.protocol.order import Seen
from skerry.io.store.protocol.terms import Document, commit_id, counter_of


class Knowledge:
    """The saves that a script has been told of: by a look that succeeded as its mesh opened, by a
    load that returned, or by a refusal that reached it. Nothing else may be noted here."""

    has_looked = True  # False if the store could not be read as the mesh opened

    def __init__(self, own: str = "", clock: Callable[[], int] = lambda: time.time_ns()) -> None:
        self._lock = threading.RLock()  # A signal's handler may save.
        self._own, self._clock = own or secrets.token_hex(3), clock
        self.nonce = f"{self._own}00"  # A save's further attempts count up from this.
        self._seen: dict[str, Seen] = {}  # by key
        self._latest: dict[str, Call] = {}  # by key
        self._tags: dict[str, str] = {}  # of the records that were listed, and are yet to be read
        self._counter = 0

    def note(self, key: str, entries: Collection[Document]) -> None:
        with self._lock:
            self._seen[key] = self._seen_of(key).including(entries)

    def note_version(self, key: str, version: str) -> None:
        self.note(key, [{"reserved": "", "record": {"version": version}}])

    def note_listing(self, tags: Mapping[str, str], versions: Iterable[tuple[str, str]]) -> None:
        """Note the tag of each key's record, and the key and commit ID of each version's folder.

        A record that still has its tag can be read later; see `Call.learn`. The folders stand for
        the saves whose records change meanwhile, as they commit or are given up.
        """
        with self._lock:
            self._tags.update(tags)
            for key, begun in versions:
                self.note(key, [{"reserved": begun, "record": None}])

    def note_listed(self, key: str, entries: Collection[Document]) -> None:
        """Note a listed record's entry, or none if it has changed since."""
        with self._lock:
            self.note(key, entries)
            self._tags.pop(key, None)

    def call(self, key: str) -> "Call":
        """Note that a save is being called now."""
        with self._lock:
            seen = self._seen_of(key)
            first = self._commit_id_above(seen.highest)
            self._latest[key] = call = Call(self, key, seen, first, self._tags.get(key, ""))
            return call

    def raised(self, call: "Call", bar: str) -> str:
        """Return a commit ID above `bar`, or "" if it must stay below a later call of this mesh."""
        with self._lock:
            return self._commit_id_above(bar) if self._latest[call.key] is call else ""

    def _seen_of(self, key: str) -> Seen:
        return self._seen.get(key, Seen(own=self._own))

    def _commit_id_above(self, bar: str) -> str:
        """The clock decides no order. It only keeps commit IDs rising though a record is lost."""
        self._counter = max(self._counter + 1, counter_of(bar) + 1, self._clock())
        return commit_id(self._counter, self.nonce)


@dataclass(eq=False)
class Call:
    """A save, as it was called. A recovery or earlier work may hold it up for hours, and nothing
    that its mesh learns meanwhile lets it replace more."""

    knowledge: Knowledge
    key: str
    seen: Seen
    commit_id: str
    tag: str = ""  # of its name's record as the mesh opened, if that has yet to be read
    unseen: Collection[Document] = ()  # the entries for which it was refused

    def learn(self, entries: Collection[Document]) -> None:
        """Take in the record's entry, if it still has the `tag`, and so is as it was before this
        call. The commit ID must then be above it, or it stays unseen."""
        self.knowledge.note_listed(self.key, entries)
        seen, self.tag = self.seen.including(entries), ""
        if first := self.commit_id if self.commit_id > seen.highest else self.raised(seen.highest):
            self.seen, self.commit_id = seen, first

    def raised(self, bar: str) -> str:
        return self.knowledge.raised(self, bar)

    def refusal(self, entries: Collection[Document], message: str) -> "Forestalled":
        """Return the error that refuses this save for these entries. It gives no leave to replace
        them yet, since another error may take its place on the way to the script."""
        self.unseen = entries
        return Forestalled(message, self)


class Forestalled(StoreError):
    """The name has a save that this one did not know of, and so must not replace."""

    def __init__(self, message: str, call: Call) -> None:
        super().__init__(message)
        self.call = call


@contextlib.contextmanager
def telling_refusals() -> Iterator[None]:
    """Wrap the whole of a script's save. A refusal that gets this far reaches the script, whose
    next save may then replace what this one had not seen."""
    try:
        yield
    except Forestalled as refusal:
        call = refusal.call
        call.knowledge.note(call.key, call.unseen)
        raise StoreError(*refusal.args) from None
