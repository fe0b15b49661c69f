"""Keeping a version readable though its name is saved over or removed.

A pin is an empty file on the voting disks, which its driver rewrites now and then. Whoever would
remove a version reads the pins first. The driver makes its pin and then sees that the version is
still current, so either it learns that it was too late, or the remover sees the pin.

A request to pin may reach a disk late, after a Ctrl-C or a pause, and an old disk may bring pins
back. So a driver never relies on what it has asked: it removes whatever it has no more use for.
"""

import contextlib
import logging
import queue
import threading
import time
from collections.abc import Callable, Mapping
from functools import partial
from operator import attrgetter
from typing import TYPE_CHECKING

from skerry.errors import NotSavedError, StoreError
from skerry.io.store.access import nonce
from skerry.io.store.catalog import Catalog
from skerry.io.store.format.keys import pin_name
from skerry.io.store.lookup import RESTARTS
from skerry.io.store.protocol.terms import NoQuorum
from skerry.io.store.versions import Label, Version
from skerry.system.threads import attended, in_background

if TYPE_CHECKING:
    from skerry.io.store.chunks import Source
    from skerry.io.store.locations import Store

_log = logging.getLogger("skerry")

_RENEWAL = 20.0  # seconds
_RENEW_NOW = ""  # is the name of no pin
_LAST_WORDS = 10.0  # seconds that a closing store gives to the removal of its pins

_wanted = set[str]()  # the pins of all this process's stores, since several may be the same


class Pin:
    """A hold on one version. It ends with `release`, with this object, or with its store."""

    release: Callable[[], object] = bool
    # A majority took it while its version was current. Otherwise that version can be read for now,
    # as from a store that may not be written to, but nothing may be given up on the strength of it.
    is_held = False

    def __init__(self, store: "Store", version: Version, holder: "Holder") -> None:
        self.version, self._store = version, store
        self.name = pin_name(version.folder, nonce(), store.person.name)
        self.release = partial(holder.released.put, self.name)  # it never waits or takes a lock

    def source(
        self, label: Label, machines: Mapping[int, int | str], check: Callable[[], object] = bool
    ) -> "Source":
        """What a worker needs to read one array. `machines` says where each rank is."""
        return self._store.source(self.version, label, machines, check)

    # A finaliser that ran any Python could be where Ctrl-C lands, and would swallow it.
    __del__ = property(attrgetter("release"))


class Holder:
    """Makes one store's pins, and renews and removes them on a thread."""

    def __init__(self, store: "Store") -> None:
        self._store, self._lock = store, threading.Lock()
        self.released = queue.SimpleQueue[str | None]()  # None asks the thread to end
        self._held: dict[str, Version] = {}
        self.current: dict[str, str | None] = {}  # each name's folder, when it was last seen
        self.is_clean = True  # the disks are known to have none of its pins
        self._thread: threading.Thread | None = None

    def pin(self, catalog: Catalog, name: str) -> Pin:
        version = catalog.find(name)
        for _ in range(RESTARTS):
            pin = Pin(self._store, version, self)
            self._hold(pin)
            pin.is_held = catalog.pin({pin.name: version.ticket})
            errors = catalog.disk_pool.errors.values()
            if not pin.is_held and any(isinstance(x, TimeoutError) for x in errors):
                self.released.put(_RENEW_NOW)  # It may only be refusing writes for a while.
            try:
                if (version := catalog.find(name)).folder == pin.version.folder:
                    return pin
            except NotSavedError:
                pin.release()
                raise
        raise StoreError(
            f"cannot load {name!r}: it was saved over {RESTARTS} times while it was being found; "
            f"save it less often, or under a new name each time"
        )

    def unpin(self, name: str, check: Callable[[], None]) -> None:
        """Release a pin, and wait for the disks that answer. The thread sees to any others."""
        self.released.put(name)
        with contextlib.suppress(OSError, NoQuorum), self._store.catalog(check) as catalog:
            catalog.disk_pool.ask(list(catalog.view().voter_states), "unpin", [name], True)

    def versions(self) -> list[Version]:
        """Those that are pinned here."""
        return list({x.folder: x for x in list(self._held.values())}.values())

    def replaced(self) -> dict[str, int]:
        """The bytes of each version that is pinned here, and known to be no longer current."""
        versions = list(self._held.values())
        return {x.folder: x.nbytes for x in versions if self.current.get(x.name) != x.folder}

    def close(self) -> None:
        with self._lock:
            thread, self._thread = self._thread, None
        if thread:
            self.released.put(None)
            thread.join(_LAST_WORDS)

    def _hold(self, pin: Pin) -> None:
        self.current[pin.version.name], self.is_clean = pin.version.folder, False
        self._held[pin.name] = pin.version
        _wanted.add(pin.name)
        if self._thread is None:
            attended(self._start, bool)  # where Ctrl-C cannot leave it half started

    def _start(self) -> None:
        with self._lock:
            self._thread = self._thread or in_background(self._run)

    def _run(self) -> None:
        # A driver that wakes from a long sleep must renew at once, so this is no `Watchdog`.
        due, is_open = time.monotonic() + _RENEWAL, True
        while is_open:
            news: list[str | None] = []
            with contextlib.suppress(queue.Empty):
                news.append(self.released.get(timeout=max(0, due - time.monotonic())))
                while True:
                    news.append(self.released.get_nowait())
            is_open, tickets = None not in news, {}
            for name in filter(None, news if is_open else list(self._held)):
                self._held.pop(name, None)
                _wanted.discard(name)
            if time.monotonic() >= due or (is_open and _RENEW_NOW in news):
                due = time.monotonic() + _RENEWAL
                tickets = {name: version.ticket for name, version in self._held.copy().items()}
            try:
                with self._store.catalog(is_brief=True) as catalog:
                    if tickets:
                        with contextlib.suppress(StoreError):  # unpinning may make the room
                            catalog.pin(tickets)
                    self.is_clean = catalog.unpin(_wanted) and not is_open
            except (OSError, NoQuorum, RuntimeError) as error:  # no threads can start at exit
                _log.info("the store's pins cannot be brought up to date for now: %s", error)
