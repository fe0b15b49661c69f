"""Opening a file without waiting for ever, as a stuck file server or object store would have it."""

import asyncio
import sys
import threading
import time
from collections.abc import Callable
from typing import Any, TypeVar

from skerry.errors import StoreError
from skerry.io.formats.reading import reader_process
from skerry.system.threads import attended, own_clock, thread_time
from skerry.system.watchdog import Watchdog

_T = TypeVar("_T")

PATIENCE = 22.0  # seconds in which no part of a file arrives
_POLLING = 0.005  # seconds of a processor between two looks, which mere waiting does not take


def unless_silent(name: object, call: Callable[[], _T], poll: Callable[[], object]) -> _T:
    """Make a call on a thread, and `poll` every second. That may raise, to leave the call behind.

    Other libraries do not say how far they have come. But whatever arrives has to be parsed, so a
    call that takes no time on a processor is getting nowhere. While it waits for a request that
    another thread makes, it may wake now and then, and so little time does not count.
    """
    watchdog, callers, clocks = Watchdog(PATIENCE), list[threading.Thread](), list[int]()
    earlier, spent = _requests(), [0.0]

    def work() -> _T:
        callers.append(threading.current_thread())
        clocks.append(own_clock())
        return call()

    def watch() -> None:
        poll()
        before, own = list(spent), sum(map(thread_time, clocks))
        spent[:] = own, reader_process.work_done(), *map(thread_time, _clocks_of_loops())
        has_worked = own - before[0] > (_POLLING if _requests() - earlier else 0)
        is_helped = spent[1:] != before[1:] or reader_process.is_running()
        if watchdog.expired(alive=has_worked or is_helped):
            raise StoreError(f"{name} cannot be opened: it has not answered for {PATIENCE:g} s")

    try:
        return attended(work, watch)
    except BaseException:
        reader_process.give_up(callers)
        raise


def _of_loops(name: str) -> list[Any]:
    """zarr and fsspec each make requests on a loop, whose thread lasts as long as the process."""
    modules = map(sys.modules.get, ("zarr.core.sync", "fsspec.asyn"))
    return [x for module in modules for x in getattr(module, name, ()) if x]


def _requests() -> set[str]:
    return {task.get_name() for loop in _of_loops("loop") for task in asyncio.all_tasks(loop)}


def _clocks_of_loops() -> list[int]:
    threads = _of_loops("iothread")
    return [time.pthread_getcpuclockid(x.ident) for x in threads if x.is_alive()]
