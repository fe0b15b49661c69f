"""Telling a disk that is stuck from one that is only slow."""

import contextlib
import errno
import os
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TypeVar

from skerry.io.store.disks.threads import attended
from skerry.net.watchdog import Watchdog

_T = TypeVar("_T")

STUCK_AFTER = 15.0  # seconds, which leaves a save time to end within the 30 that are promised
HUNG_AFTER = 20  # seconds in which one call gets nowhere, though others may

_current = threading.local()


def advance() -> None:
    """A long call says that it is getting on, as after each file or each piece of one."""
    if (watchdog := getattr(_current, "watchdog", None)) is not None:
        watchdog.feed()


def unless_hung(call: Callable[[], _T]) -> _T:
    """Make a call on a thread, which is left behind if it stops advancing."""
    watchdog = Watchdog(HUNG_AFTER)

    def work() -> _T:
        _current.watchdog = watchdog
        return call()

    def look() -> None:
        if watchdog.expired():
            raise stuck()

    return attended(work, look)


class Stalls:
    """A disk is stuck once a call has waited for a while in which nothing at all was written.

    Reads are no evidence, as they may come from the cache.
    """

    def __init__(self, folder: str) -> None:
        self._counters = _counters_of(Path(folder))
        self._lock, self._began = threading.Lock(), dict[int, float]()
        self._written, self._advanced = "", time.monotonic()

    @contextlib.contextmanager
    def watching(self, writes: bool) -> Iterator[None]:
        with self._lock:
            self._began[threading.get_ident()] = time.monotonic()
        try:
            yield
            if writes:
                self._advanced = time.monotonic()
        finally:
            with self._lock:
                del self._began[threading.get_ident()]

    def check(self) -> None:
        """Raise if it is stuck. It is asked at least every second while any call waits."""
        with self._lock:
            now = time.monotonic()
            oldest = min(self._began.values(), default=now)
        if now - oldest < 1:
            return
        with contextlib.suppress(OSError):
            # Workers write to their own disk directly, and only the kernel sees that.
            written = self._counters.read_text().split()[4]
            if written != self._written:
                self._written, self._advanced = written, now
        if now - max(oldest, self._advanced) > STUCK_AFTER:
            raise stuck()


def stuck() -> OSError:
    return OSError(errno.ETIMEDOUT, "the disk is stuck")


def _counters_of(folder: Path) -> Path:
    """Where the kernel counts the writes of the folder's device, if it is on one."""
    device = next(path for path in (folder, *folder.parents) if path.exists()).stat().st_dev
    return Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
