"""Making calls on threads that can be left behind, since one to a stuck disk or peer never returns.

All of them are daemons, so that such a call cannot keep a process from ending.
"""

import contextlib
import contextvars
import gc
import os
import queue
import sys
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable
from concurrent.futures import Future
from functools import partial
from types import FrameType
from typing import Any, NoReturn, TypeVar

from skerry.system.signals import held_back
from skerry.system.watchdog import TICK, Ticker

_T = TypeVar("_T")
_THREADS = 128  # they only wait, and a thousand disks should not take many turns
_KEPT = 1.0  # seconds for which an idle thread waits for another job
_idle = deque[queue.SimpleQueue[Callable[[], object]]]()  # where each such thread waits
os.register_at_fork(after_in_child=_idle.clear)
on_start: list[Callable[[int], object]] = []  # Each is told the kernel's number for a new thread.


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


def announce() -> None:
    """Say that the calling thread, which has just started, is one of Skerry's own."""
    for tell in on_start:
        tell(threading.get_native_id())


def _announced(function: Callable[..., object], *arguments: Any) -> None:
    announce()
    function(*arguments)


def in_this_context(job: Callable[[], object]) -> None:
    """Start a job on a new thread, with a copy of the caller's context variables."""
    in_background(contextvars.copy_context().run, job)


def on_a_kept_thread(job: Callable[[], object]) -> None:
    """Start a job, which must not raise, on a thread that is kept for a moment afterwards.

    To start a thread costs more than all the work on one piece of a stream.
    """
    try:
        inbox = _idle.pop()
    except IndexError:
        in_background(_serve, inbox := queue.SimpleQueue())
    inbox.put(job)


def _serve(inbox: queue.SimpleQueue[Callable[[], object]]) -> None:
    while True:
        try:
            job = inbox.get(timeout=_KEPT)
        except queue.Empty:
            with contextlib.suppress(ValueError, IndexError, RuntimeError):  # A job may be coming.
                return _idle.remove(inbox)
        else:
            job()
            del job
            _idle.append(inbox)


def outcome_of(call: Callable[[], _T]) -> Callable[[], _T]:
    """Make a call now, and give a function that returns its result or raises its error."""
    try:
        result = call()
    except BaseException as error:
        return partial(_raise, error)
    return lambda: result


def _raise(error: BaseException) -> NoReturn:
    raise error


def attended(
    call: Callable[[], _T],
    poll: Callable[[], object],
    every: float = TICK,
    start: Callable[[Callable[[], object]], object] = in_this_context,
) -> _T:
    """Make a call on another thread, and `poll` every so many seconds until it ends.

    If `poll` raises, the call is left behind. What counts as stuck is for `poll` to say.
    """
    outcomes = queue.SimpleQueue[Callable[[], _T]]()
    start(lambda: outcomes.put(outcome_of(call)))
    while True:
        with contextlib.suppress(queue.Empty):
            outcome = outcomes.get(timeout=every)
            break
        poll()
    return outcome()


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
            in_this_context(work)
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


class Pool:
    """A pool that a process does not wait for as it ends, as it does for Python's own.

    Calls start in order. A thread ends as soon as none is waiting, so it needs no closing.
    """

    def __init__(self, threads: int) -> None:
        self._spare, self._lock = threads, threading.Lock()
        self._waiting = deque[tuple[Future[Any], Callable[..., Any], tuple[Any, ...]]]()

    def submit(self, function: Callable[..., Any], *arguments: Any) -> Future[Any]:
        future = Future[Any]()
        with self._lock:
            self._waiting.append((future, function, arguments))
            if self._spare:
                in_background(self._work)
                self._spare -= 1
        return future

    def _work(self) -> None:
        while True:
            with self._lock:
                if not self._waiting:
                    self._spare += 1
                    return
                call = self._waiting.popleft()
            _run(*call)
            del call


def _run(future: Future[Any], function: Callable[..., Any], arguments: tuple[Any, ...]) -> None:
    if future.set_running_or_notify_cancel():
        try:
            future.set_result(function(*arguments))
        except BaseException as error:
            future.set_exception(error)


def own_clock() -> int:
    """The calling thread's clock of processor time, which any thread can read by `thread_time`."""
    return time.pthread_getcpuclockid(threading.get_ident())


def thread_time(clock: int) -> float:
    """What a thread's clock of processor time shows."""
    with contextlib.suppress(OSError):  # It has just ended.
        return time.clock_gettime(clock)
    return 0.0
