"""The driver's steps of a write, on a thread that can be left behind if the file system hangs.

No call to a file system can be cancelled, so an *deferred task* that was given up goes on at the
thaw. It changes nothing that readers see until it has taken its claim and called
`begin_publishing`, which then raises. One that is past that point finishes under its claim, as
other writers wait. No signal lands on its thread, so none can cut it off half way, or leave another
library's lock held.
"""

import contextlib
import os
import sys
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextvars import ContextVar
from pathlib import Path
from typing import TypeVar

from skerry.errors import StoreError
from skerry.system import nfs
from skerry.system.signals import held_back
from skerry.system.threads import attended, in_background, own_clock, thread_time
from skerry.system.watchdog import TICK, Watchdog
from skerry.units import MiB

_T = TypeVar("_T")

PATIENCE = 20.0  # seconds for which a file system may be silent
# A mounted bucket uploads a whole file within one call, and shows no progress meanwhile.
_SLOWEST = MiB  # bytes a second
_BUSY = 0.05 * TICK  # seconds of a processor between two looks, which waiting does not take
_TO_STOP = 15.0  # seconds to wait for a deferred task that was given up, while it is still busy
_current = ContextVar["DeferredTask | None"]("deferred_task", default=None)
# Each raises if a mesh that the write is from has failed.
meshes = ContextVar[Sequence[Callable[[], None]]]("meshes", default=())


class DeferredTask:
    """`path` is on the file system that it uses. An object store has none, and needs none, as each
    request to it has a deadline."""

    def __init__(self, path: str | None) -> None:
        self._path, self._watchdog = path, Watchdog(PATIENCE)
        self._probe: threading.Thread | None = None
        self._clock: int | None = None  # of its thread's time on a processor
        self._spent, self._idle_ticks = 0.0, 0
        self._moves: dict[object, tuple[int, int]] = {}  # each `moving`'s bytes, and thread's clock
        self._moved: dict[object, float] = {}  # what those clocks showed at the last look
        self._files_watchdog, self._spent_by_all = Watchdog(PATIENCE), time.process_time()
        self._busy, self._deciding = threading.Lock(), threading.Lock()
        self._is_given_up = self._is_publishing = self.is_silent = False

    def run(self, call: Callable[[], _T], stop: Callable[[], object] = lambda: None) -> _T:
        """If a signal's handler raises meanwhile, `stop` is to make `call` end soon."""
        if is_under_way():
            return call()

        def work() -> _T:
            with self._busy:
                _current.set(self)
                check_is_wanted()
                self._clock = own_clock()
                return call()

        try:
            return attended(work, self._watch)
        except BaseException:
            with held_back():
                self._give_up()
                while self._is_publishing and not self.has_ended():
                    pass
            deadline = time.monotonic() + _TO_STOP
            while self._busy.locked() and not self.is_silent and time.monotonic() < deadline:
                stop()
                if self.has_ended() or self._idle_ticks > 2:
                    break
            raise

    def outlast(self) -> None:
        """Return once it has ended, however long that takes."""
        self._give_up()
        with self._busy:
            pass

    def _give_up(self) -> None:
        with self._deciding:
            self._is_given_up = True

    def has_ended(self) -> bool:
        """Or is to be left behind. It waits for a tick at most."""
        deadline = time.monotonic() + TICK
        while self._busy.locked() and not self.is_silent and time.monotonic() < deadline:
            time.sleep(0.002)  # a signal could leave the lock held, if it were taken here
        with contextlib.suppress(StoreError):
            self._watch()
        return self.is_silent or not self._busy.locked()

    def _watch(self) -> None:
        """One call can rightly take minutes, as a sync of a large file does. So the file system is
        asked something trivial, and is silent only if it does not answer that either."""
        if self._path is None or not self._busy.locked():
            return
        before, has_answered = self._spent, not (self._probe and self._probe.is_alive())
        with contextlib.suppress(OSError):  # its thread has just ended
            self._spent = 0.0 if self._clock is None else time.clock_gettime(self._clock)
        self._idle_ticks = 0 if has_answered or self._spent != before else self._idle_ticks + 1
        if has_answered:
            self._probe = in_background(probe, self._path)
        if self._watchdog.expired(alive=has_answered) and self._idle_ticks > 1:
            self._fail(f"the file system of {self._path}", PATIENCE)
        if self._is_stuck_at_a_file():
            self._fail(f"a file that is being written for {self._path}", self._files_watchdog.limit)

    def _is_stuck_at_a_file(self) -> bool:
        """One may hang while its folder answers, as when one of Lustre's servers is down."""
        moves, before = self._moves.copy(), self._moved
        self._moved = {key: thread_time(clock) for key, (_, clock) in moves.items()}
        self._files_watchdog.limit = PATIENCE + sum(n for n, _ in moves.values()) // _SLOWEST
        is_alive = self._may_await_its_turn() or not moves or self._moved != before
        return self._files_watchdog.expired(alive=is_alive)

    def _may_await_its_turn(self) -> bool:
        """xarray lets one thread at a time use HDF5, and another may be compressing for minutes."""
        before, self._spent_by_all = self._spent_by_all, time.process_time()
        module = sys.modules.get("xarray.backends.locks")
        locks = (getattr(module, name, None) for name in ("HDF5_LOCK", "NETCDFC_LOCK"))
        return self._spent_by_all - before > _BUSY and any(x and x.locked() for x in locks)

    def _fail(self, what: str, seconds: float) -> None:
        self._give_up()
        self.is_silent = True
        outcome = "The write was given up"
        if self._is_publishing:
            outcome = "The write was being published, and will be finished when it does"
        raise StoreError(f"{what} has not answered for {seconds:g} s. {outcome}")


@contextlib.contextmanager
def moving(nbytes: int = 0) -> Iterator[None]:
    """For a block that waits only for the deferred task's own files, and moves at most so many
    bytes. The deferred task is given up if no thread in such a block runs for as long as that may
    take."""
    moves, key = deferred_task._moves if (deferred_task := _current.get()) else {}, object()
    try:
        moves[key] = nbytes, own_clock()
        yield
    finally:
        moves.pop(key, None)


@contextlib.contextmanager
def moving_all_of(file: int | str) -> Iterator[None]:
    """The same, for a block that may copy, sync or upload this file."""
    nbytes = 0
    with moving(), contextlib.suppress(OSError):  # The block will meet that for itself.
        nbytes = os.stat(file).st_size
    with moving(nbytes):
        yield


def probe(path: str) -> None:
    """Remove a folder that is not there, which waits as any change would, and makes none."""
    with contextlib.suppress(OSError, StopIteration):
        nearest = next(filter(os.path.isdir, [Path(path), *Path(path).parents]))
        os.rmdir(nearest / f".skerry-probe-{os.urandom(8).hex()}")


def check_answers(path: str | None) -> None:
    """For the start of a write, before the caller's own thread or zarr's touches `path`. Those
    then see it as it is now, whatever NFS had cached."""

    def ask(path: str) -> None:
        nfs.revalidate(path)
        probe(path)

    if path is not None:
        DeferredTask(path).run(lambda: ask(path))


def aside(call: Callable[[], object]) -> None:
    """Make a call that may hang, where the caller has a lock that it must not keep if it does."""
    if (deferred_task := _current.get()) is None:
        call()
        return

    def work() -> None:
        check_is_wanted()
        deferred_task._clock = own_clock()
        call()

    own = deferred_task._clock  # which goes on while we only wait, and would pass for work
    try:
        attended(work, check_is_wanted)
    finally:
        deferred_task._clock = own


def is_under_way() -> bool:
    """Whether the caller is part of a deferred task."""
    return _current.get() is not None


def check_is_wanted() -> None:
    if (
        (deferred_task := _current.get())
        and deferred_task._is_given_up
        and not deferred_task._is_publishing
    ):
        raise StoreError("this write has been given up")


def wait_for_claim(seconds: float) -> None:
    """Another writer may hold it for any time, and a failure must not go untold meanwhile."""
    if not ((deferred_task := _current.get()) and deferred_task._is_publishing):
        for poll in meshes.get():
            poll()
    time.sleep(seconds)


def check_is_awaited() -> None:
    """For a deferred task that has begun to publish, and had better undo that if its caller has
    gone."""
    if (deferred_task := _current.get()) and deferred_task._is_given_up:
        raise StoreError("this write has been given up")


def begin_publishing() -> None:
    """It raises if the deferred task has been given up. Otherwise that can no longer stop it."""
    if deferred_task := _current.get():
        with deferred_task._deciding:
            check_is_wanted()
            deferred_task._is_publishing = True
