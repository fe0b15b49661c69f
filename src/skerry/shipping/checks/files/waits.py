"""When a thread has been waiting for a mesh, and so cannot itself have changed a file."""

import contextlib
import threading
import time
from collections import deque
from collections.abc import Iterator

from skerry.shipping.checks.files.log import NEVER
from skerry.shipping.checks.files.moment import mark_now

Span = tuple[int, int]  # its first and last nanosecond
_MOST_KEPT = 4096
_TICK = 10**7  # A change just after a wait may be dated so much earlier.


class Waits:
    """The latest waits of one thread."""

    def __init__(self) -> None:
        self._ended, self._began, self._is_marked = deque[Span](maxlen=_MOST_KEPT), 0, False

    def mark(self) -> int:
        """Return a time that is no later than the ctime of any change from now on.

        Outside a wait it may be a tick later. Within one, only the first call touches a file.
        """
        if self._began and not self._is_marked:
            self._is_marked = bool(mark_now())  # Later ctimes are now past the wait's beginning.
        return self._began or time.time_ns()

    def between(self, first: int, last: int) -> list[Span]:
        """Return the parts of the waits that lie between two times."""
        spans = [*self._ended.copy(), (self._began or NEVER, NEVER)]
        return [(max(a, first), min(b, last)) for a, b in spans if a <= last and b >= first]

    @contextlib.contextmanager
    def counting(self) -> Iterator[None]:
        if self._began:
            yield
            return
        try:
            self._began, self._is_marked = time.time_ns(), False
            yield
        finally:
            began, self._began = self._began, 0
            self._ended.append((began, time.time_ns() - _TICK))


class _Thread(threading.local):
    def __init__(self) -> None:
        self.waits = Waits()


this_thread = _Thread()


@contextlib.contextmanager
def waiting() -> Iterator[None]:
    """Note that none of the script's lines run on this thread meanwhile."""
    with this_thread.waits.counting():
        yield
