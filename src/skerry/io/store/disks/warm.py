"""Threads and open files that are kept for a moment, as a stream's next piece will want them too.

Starting a thread, or finding a file safely, takes dozens of system calls, and at each of them
Python's lock passes to another thread. That cost more than all the work on a piece's bytes.
"""

import contextlib
import os
import queue
import threading
import time
import weakref
from collections import deque
from collections.abc import Callable, Hashable
from typing import Any, TypeVar, cast

from skerry.system.threads import in_background
from skerry.system.watchdog import TICK

_T = TypeVar("_T")

_KEPT = 1.0  # seconds
_MOST_FILES = 64

_idle = deque[queue.SimpleQueue[Callable[[], object]]]()  # where each idle thread waits for a job
_files: dict[Hashable, tuple["OpenFile", float]] = {}
_sweeping = threading.Lock()


def run(job: Callable[[], object]) -> None:
    """Start a job, which must not raise, on a thread that can be left behind."""
    try:
        inbox = _idle.pop()
    except IndexError:
        in_background(_work, inbox := queue.SimpleQueue())
    inbox.put(job)


def attended(call: Callable[[], _T], look: Callable[[], object]) -> _T:
    """As `threads.attended`."""

    def job() -> None:
        try:
            answers.put((call(), None))
        except BaseException as error:
            answers.put((None, error))

    answers = queue.SimpleQueue[tuple[Any, BaseException | None]]()
    run(job)
    while True:
        try:
            result, error = answers.get(timeout=TICK)
        except queue.Empty:
            look()
        else:
            if error:
                raise error
            return cast(_T, result)


def _work(inbox: queue.SimpleQueue[Callable[[], object]]) -> None:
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


class OpenFile:
    """It is closed once nobody holds it, so a call that was left behind never uses another's."""

    def __init__(self, fd: int) -> None:
        self.fd, self.is_direct = os.dup(fd), False
        weakref.finalize(self, os.close, self.fd).atexit = False


def file(name: Hashable, opened: Callable[[], contextlib.AbstractContextManager[int]]) -> OpenFile:
    """One that was opened under this name within the last moment, or else a new one."""
    if kept := _files.get(name):
        return kept[0]
    with opened() as fd:
        new = OpenFile(fd)
    if len(_files) < _MOST_FILES:
        _files[name] = new, time.monotonic() + _KEPT
        if _sweeping.acquire(blocking=False):
            in_background(_sweep)
    return new


def forget(name: Hashable) -> None:
    _files.pop(name, None)


def _sweep() -> None:
    while True:
        time.sleep(_KEPT / 2)
        for name in [name for name, (_, end) in _files.copy().items() if end < time.monotonic()]:
            forget(name)
        _sweeping.release()
        if not (_files and _sweeping.acquire(blocking=False)):
            return


def _start_afresh() -> None:
    global _sweeping
    _idle.clear()
    _files.clear()
    _sweeping = threading.Lock()


os.register_at_fork(after_in_child=_start_afresh)
