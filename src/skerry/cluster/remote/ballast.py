"""Memory that an idle spare touches ahead of its workers.

A virtual machine's host takes back free pages, and each then costs many times more at its first
touch. The kernel hands out first what was freed last. So these are freed just as the workers need
them: see journal/quicker-successors.md.
"""

import contextlib
import mmap
import threading
import time
from collections.abc import Sequence

from skerry.system.linux import stat_of
from skerry.units import MiB

BLOCK = 64 * MiB
_AHEAD = 4  # blocks that are freed before they are needed
_GLANCE, _LONGEST = 0.02, 120.0  # seconds


class Ballast:
    """The kernel may take any of it whenever memory is short."""

    def __init__(self) -> None:
        self.blocks: list[mmap.mmap] = []
        self._lock, self._may_grow = threading.Lock(), True

    def grow(self, nbytes: int) -> bool:
        """By one block, if it is that far short of `nbytes`. Returns whether it has."""
        with self._lock, contextlib.suppress(OSError):
            if self._may_grow and len(self.blocks) < nbytes // BLOCK:
                block = mmap.mmap(-1, BLOCK, mmap.MAP_PRIVATE)
                block.madvise(mmap.MADV_HUGEPAGE)
                block[:: mmap.PAGESIZE] = b"\1" * (BLOCK // mmap.PAGESIZE)
                block.madvise(mmap.MADV_FREE)
                self.blocks.append(block)
                return True
        return False

    def give_way(self, pids: Sequence[int]) -> None:
        """Shrink as these processes grow, until nothing is left or one of them ends."""
        count, give_up = len(self.blocks), time.monotonic() + _LONGEST
        with contextlib.suppress(OSError):
            while self.blocks and time.monotonic() < give_up:
                used = sum(int(stat_of(pid)[21]) for pid in pids) * mmap.PAGESIZE
                self.shrink(max(0, count - _AHEAD - used // BLOCK))
                time.sleep(_GLANCE)
        self.shrink(0)

    def shrink(self, count: int) -> None:
        """To so many blocks, for good."""
        with self._lock:
            self._may_grow = False
            del self.blocks[count:]
