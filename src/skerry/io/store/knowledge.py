"""What one mesh knows of each name, and so what its saves may replace; see protocol/order.py."""

import secrets
import threading
import time
from collections.abc import Collection
from dataclasses import dataclass

from skerry.io.store.protocol.order import Seen
from skerry.io.store.protocol.terms import Document, counter_of, stamp


class Knowledge:
    """It grows as the mesh opens, at each load, and when a save is refused."""

    def __init__(self) -> None:
        self._lock = threading.RLock()  # A signal's handler may save.
        self._own = secrets.token_hex(3)
        self.nonce = f"{self._own}00"  # A save's further attempts count up from this.
        self._seen: dict[str, Seen] = {}  # by key
        self._latest: dict[str, Call] = {}  # by key
        self._counter = 0

    def note(self, key: str, entries: Collection[Document]) -> None:
        with self._lock:
            self._seen[key] = self._seen_of(key).including(entries)

    def note_version(self, key: str, version: str) -> None:
        self.note(key, [{"reserved": "", "record": {"version": version}}])

    def call(self, key: str) -> "Call":
        """Note that a save is being called now."""
        with self._lock:
            seen = self._seen_of(key)
            first = self._stamp_above(seen.highest)
            self._latest[key] = call = Call(self, key, seen, first)
            return call

    def raised(self, call: "Call", bar: str) -> str:
        """Return a stamp above `bar`, or "" if it must stay below a later call of this mesh."""
        with self._lock:
            return self._stamp_above(bar) if self._latest[call.key] is call else ""

    def _seen_of(self, key: str) -> Seen:
        return self._seen.get(key, Seen(own=self._own))

    def _stamp_above(self, bar: str) -> str:
        """The clock decides no order. It only keeps stamps rising though a record is lost."""
        self._counter = max(self._counter + 1, counter_of(bar) + 1, time.time_ns())
        return stamp(self._counter, self.nonce)


@dataclass(eq=False)
class Call:
    """A save, as it was called. A recovery or earlier work may hold it up for hours, and nothing
    that its mesh learns meanwhile lets it replace more."""

    knowledge: Knowledge
    key: str
    seen: Seen
    stamp: str

    def raised(self, bar: str) -> str:
        return self.knowledge.raised(self, bar)
