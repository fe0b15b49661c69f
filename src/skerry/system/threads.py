"""Making calls on threads that can be left behind, since one to a stuck disk or peer never returns.

All of them are daemons, so that such a call cannot keep a process from ending.
"""

import contextlib
import contextvars
import gc
import queue
import sys
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable
from types import FrameType
from typing import Any, TypeVar

from skerry.system.signals import held_back
from skerry.system.watchdog import Ticker

_T = TypeVar("_T")
_THREADS = 128  # they only wait, and a thousand disks should not take many turns
on_start: list[Callable[[int], None]] = []  # Each is told the kernel's number for a new thread.


def current_frames() -> dict[int, FrameType]:
    """Each thread's. Python 3.11 deadlocks if it collects a `threading.local` as it lists them."""
    was_enabled = gc.isenabled()
    try:
        if was_enabled:  # or another thread, which has paused it, may by now have let it go on
            gc.disable()
        return sys._current_frames()
    finally:
        if was_enabled:
            gc.enable()


def in_background(function: Callable[..., object], *arguments: Any) -> threading.Thread:
    if sys.is_finalizing():  # Python 3.11 would wait for ever, where later ones raise this.
        raise RuntimeError("no thread can be started while Python is ending")
    name = f"skerry {getattr(function, '__qualname__', 'call')}"
    run = contextvars.Context().run  # It is no part of any dry run in which it is started.
    thread = threading.Thread(
        target=run, args=(_announced, function, *arguments), name=name, daemon=True
    )
    with held_back():  # It waits on an `Event`, whose lock a signal could leave held.
        thread.start()
    return thread


def _announced(function: Callable[..., object], *arguments: Any) -> None:
    for tell in on_start:
        tell(threading.get_native_id())
    function(*arguments)


def attended(call: Callable[[], _T], look: Callable[[], object]) -> _T:
    """Make a call, and `look` every second until it ends. If that raises, leave it behind."""
    (result,) = in_parallel(lambda _: call(), [0], 1, look)
    if isinstance(result, OSError):
        raise result
    return result


def in_parallel(
    function: Callable[[Any], Any],
    items: Iterable[Any],
    threads: int = _THREADS,
    waiting: Callable[[], object] = lambda: None,
) -> list[Any]:
    """Each item's result or `OSError`. `waiting` is called every second, and may raise.

    Any other exception is raised as soon as it happens.
    """
    todo = deque(enumerate(items))
    results: list[Any] = [None] * len(todo)
    done: queue.SimpleQueue[tuple[int, Any]] = queue.SimpleQueue()

    def work() -> None:
        while True:
            try:
                index, item = todo.popleft()
            except IndexError:
                return
            try:
                done.put((index, function(item)))
            except BaseException as error:  # or the caller would wait for this item for ever
                done.put((index, error))

    try:
        for _ in range(min(threads, len(results))):
            # A save computes on these threads, and the context has NumPy's settings for errors.
            in_background(contextvars.copy_context().run, work)
        left, ticker = len(results), Ticker()
        while left:
            if ticker.tick():  # though results keep coming, as they may for minutes
                waiting()
            try:
                index, result = done.get(timeout=ticker.remaining())
            except queue.Empty:
                continue
            if isinstance(result, BaseException) and not isinstance(result, OSError):
                raise result
            results[index], left = result, left - 1
    finally:
        todo.clear()
    return results


def thread_time(clock: int) -> float:
    """What a thread's clock of processor time shows."""
    with contextlib.suppress(OSError):  # It has just ended.
        return time.clock_gettime(clock)
    return 0.0
