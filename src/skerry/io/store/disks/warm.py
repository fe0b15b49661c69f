"""Open files that are kept for a moment, as a stream's next piece will want them too.

Finding a file safely takes dozens of system calls, and at each of them Python's lock passes to
another thread. That cost more than all the work on a piece's bytes.
"""

import contextlib
import os
import threading
import time
import weakref
from collections.abc import Callable, Hashable

from skerry.system.threads import in_background

_KEPT = 1.0  # seconds
_MOST_FILES = 64

_files: dict[Hashable, tuple["OpenFile", float]] = {}
_sweeping = threading.Lock()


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
    _files.clear()
    _sweeping = threading.Lock()


os.register_at_fork(after_in_child=_start_afresh)
