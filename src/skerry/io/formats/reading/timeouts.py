"""Opening a file without waiting for ever, as a stuck file server or object store would have it."""

import sys
import threading
import time
from collections.abc import Callable
from typing import TypeVar

from skerry.errors import StoreError
from skerry.io.formats.reading import reader_process
from skerry.system.linux import thread_time
from skerry.system.threads import attended
from skerry.system.watchdog import Watchdog

_T = TypeVar("_T")

PATIENCE = 22.0  # seconds in which no part of a file arrives


def unless_silent(name: object, call: Callable[[], _T], look: Callable[[], object]) -> _T:
    """Make a call on a thread, and `look` every second. That may raise, to leave the call behind.

    Other libraries do not say how far they have come. But whatever arrives has to be parsed, so a
    call that takes no time on a processor is getting nowhere.
    """
    watchdog, callers, spent = Watchdog(PATIENCE), list[threading.Thread](), list[float]()

    def work() -> _T:
        callers.append(threading.current_thread())
        clocks.append(time.pthread_getcpuclockid(threading.get_ident()))
        return call()

    def watch() -> None:
        look()
        before, spent[:] = (
            list(spent),
            [reader_process.work_done(), *map(thread_time, [*clocks, *_zarrs()])],
        )
        if watchdog.expired(alive=spent != before or reader_process.is_running()):
            raise StoreError(f"{name} cannot be opened: it has not answered for {PATIENCE:g} s")

    clocks: list[int] = []
    try:
        return attended(work, watch)
    except BaseException:
        reader_process.give_up(callers)
        raise


def _zarrs() -> list[int]:
    """The clock of the thread on which zarr does its work, which lasts as long as the process."""
    threads = getattr(sys.modules.get("zarr.core.sync"), "iothread", ())
    return [time.pthread_getcpuclockid(x.ident) for x in threads if x and x.is_alive()]
