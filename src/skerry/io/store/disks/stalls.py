"""Telling a disk that is stuck from one that is only slow."""

import contextlib
import errno
import os
import threading
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TypeVar

from skerry.system.threads import attended, in_this_context, on_a_kept_thread
from skerry.system.watchdog import TICK, Watchdog

_T = TypeVar("_T")

STUCK_AFTER = 15.0  # seconds, which leaves a save time to end within the 30 that are promised
HUNG_AFTER = 20  # seconds in which one call gets nowhere, though others may

_current = threading.local()


def advance() -> None:
    """A long call says that it is getting on, as after each file or each piece of one."""
    for watchdog in _watchdogs():
        watchdog.feed()


def _watchdogs() -> tuple[Watchdog, ...]:
    """All those that watch the call which this thread is making."""
    return getattr(_current, "watchdogs", ())


def on_behalf(call: Callable[..., _T], *more: Watchdog) -> Callable[..., _T]:
    """Wrap `call` for another thread, so that its progress counts as that of this thread's call."""
    watchdogs = *_watchdogs(), *more

    def work(*arguments: object) -> _T:
        _current.watchdogs = watchdogs
        try:
            return call(*arguments)
        finally:
            _current.watchdogs = ()  # The thread may be kept for other work.

    return work


@contextlib.contextmanager
def watched_by(watchdog: Watchdog) -> Iterator[None]:
    """Meanwhile this thread's progress feeds that watchdog too."""
    others = _watchdogs()
    _current.watchdogs = *others, watchdog
    try:
        yield
    finally:
        _current.watchdogs = others


def unless_hung(call: Callable[[], _T], is_one_of_many: bool = False, after: float = 0.0) -> _T:
    """Make a call on a thread, which is left behind if it stops advancing."""
    work = on_behalf(call, watchdog := Watchdog(after or HUNG_AFTER))

    def poll() -> None:
        if watchdog.expired():
            raise stuck()

    return attended(work, poll, start=on_a_kept_thread if is_one_of_many else in_this_context)


class Stalls:
    """A disk is stuck once a call has waited for a while in which nothing at all was written.

    A call that is advancing does not wait. But it is no evidence for the others, as what it reads
    may come from the cache.
    """

    def __init__(self, folder: str) -> None:
        self._counters = _counters_of(Path(folder))
        self._lock, self._written = threading.Lock(), ""
        self._calls = set[Watchdog]()  # one for each that is running

    @contextlib.contextmanager
    def watching(self, writes: bool) -> Iterator[None]:
        self._calls.add(watchdog := Watchdog(STUCK_AFTER))
        try:
            with watched_by(watchdog):
                yield
            if writes:
                self._look(has_written=True)
        finally:
            self._calls.remove(watchdog)

    def check(self) -> None:
        """Raise if it is stuck. It is asked at least every second while any call waits."""
        written = self._written
        if any(call.silence > TICK for call in self._calls.copy()):
            with contextlib.suppress(OSError):
                # Workers write to their own disk directly, and only the kernel sees that.
                self._written = self._counters.read_text().split()[4]
        if self._look(has_written=self._written != written):
            raise stuck()

    def _look(self, has_written: bool) -> bool:
        """Whether any call has now waited too long."""
        with self._lock:
            return bool([call for call in self._calls.copy() if call.expired(alive=has_written)])


class Queue:
    """Threads take turns at a disk in the order that they came. It is stuck only if one turn is."""

    def __init__(self) -> None:
        self._changed, self._places = threading.Condition(), list[Watchdog]()

    @contextlib.contextmanager
    def turn(self) -> Iterator[None]:
        own = Watchdog(STUCK_AFTER)
        try:
            with self._changed:
                self._places.append(own)
                while (holder := self._places[0]) is not own:
                    self._changed.wait(TICK)
                    if has_moved := self._places[0] is not holder:
                        advance()
                    if own.expired(alive=has_moved):
                        raise stuck()
            yield
        finally:
            with self._changed:
                self._places = [x for x in self._places if x is not own]
                self._changed.notify_all()


def stuck() -> OSError:
    return OSError(errno.ETIMEDOUT, "the disk is stuck")


def _counters_of(folder: Path) -> Path:
    """Where the kernel counts the writes of the folder's device, if it is on one."""
    device = next(path for path in (folder, *folder.parents) if path.exists()).stat().st_dev
    return Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
