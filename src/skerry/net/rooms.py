"""Memory for bytes on their way between a socket and a disk.

Fresh pages cost more to fault in than to fill, so they are reused. They start on a page, as direct
I/O needs. A room is given back only when the last view of it dies, so a thread that was left behind
with one can never be writing to another's.
"""

import contextlib
import mmap
import weakref
from collections import deque
from collections.abc import Callable

import numpy as np

from skerry.units import KiB, MiB

_SMALLEST, _HUGE_PAGE, _LARGEST_KEPT = 64 * KiB, 2 * MiB, 16 * MiB

# For an answer. A function is called only once there is one, so that waiting takes no memory.
Room = memoryview | Callable[[], memoryview] | None


class _Room(np.ndarray):
    lease: "_Lease"


class _Lease:
    """When it dies, its ticket joins the idle ones. No Python runs then, to swallow a Ctrl-C."""

    def __init__(self, pages: mmap.mmap) -> None:
        self.ticket = _Ticket(self, _idle.append)
        self.ticket.pages = pages


class _Ticket(weakref.ref[_Lease]):
    pages: mmap.mmap


_idle: deque[_Ticket] = deque(maxlen=32)


def take(nbytes: int) -> memoryview:
    """Writable bytes, which may hold what an earlier user left."""
    step = max(_SMALLEST, 2 ** nbytes.bit_length() // 8)  # It wastes at most a quarter.
    pages = _pages(max(1, -(-nbytes // step)) * step)
    room = _Room(nbytes, np.uint8, pages)
    if len(pages) <= _LARGEST_KEPT:
        room.lease = _Lease(pages)
    return room.data


def of(room: Room) -> memoryview | None:
    return room() if callable(room) else room


def release() -> None:
    """Return the idle rooms to the system."""
    _idle.clear()


def _pages(size: int) -> mmap.mmap:
    for ticket in reversed(list(_idle)):  # The latest is the likeliest to be in the cache.
        if len(ticket.pages) == size:
            with contextlib.suppress(ValueError):  # Another thread has taken it.
                _idle.remove(ticket)
                return ticket.pages
    pages = mmap.mmap(-1, size, mmap.MAP_PRIVATE)
    if size >= _HUGE_PAGE:
        with contextlib.suppress(OSError):  # The kernel has no huge pages.
            pages.madvise(mmap.MADV_HUGEPAGE)
    return pages
