"""Memory that a spare, or a machine whose mesh is starting, touches ahead of its workers.

A virtual machine's host takes back free pages, and each then costs many times more at its first
touch. The kernel hands out first what was freed last. So these are freed just as the workers need
them: see journal/quicker-successors.md.
"""

import contextlib
import mmap
import os
import threading
import time
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from skerry.system.linux import stat_of
from skerry.system.threads import in_background
from skerry.units import MiB

BLOCK = 64 * MiB
AHEAD = 4  # blocks that are freed before they are needed
GLANCE, _GROWING, _LONGEST = 0.02, 12.0, 120.0  # seconds
_THREADS = 2  # More touch it no faster.
_BALLOONS = Path("/sys/bus/virtio/drivers/virtio_balloon")  # by which a host takes pages back
_OVERCOMMIT = Path("/proc/sys/vm/overcommit_memory")
SLOW_START = 8  # machines, from which a mesh's workers wait long enough for each other


class Ballast:
    """The kernel may take any of it whenever memory is short."""

    def __init__(self) -> None:
        self.blocks: list[mmap.mmap] = []
        self._lock, self._may_grow = threading.Lock(), True

    def grow(self, nbytes: int) -> bool:
        """By one block, if it is that far short of `nbytes`. Returns whether it has."""
        with contextlib.suppress(OSError):
            if self._may_grow and len(self.blocks) < nbytes // BLOCK:
                block = mmap.mmap(-1, BLOCK, mmap.MAP_PRIVATE)
                block.madvise(mmap.MADV_DONTFORK)
                block.madvise(mmap.MADV_HUGEPAGE)
                np.frombuffer(block, np.uint8)[:: mmap.PAGESIZE] = 1  # without Python's lock
                block.madvise(mmap.MADV_FREE)
                with self._lock:
                    self.blocks += [block] * self._may_grow
                return self._may_grow
        return False

    def precede(self, nbytes: int, pids: Sequence[int]) -> None:
        """Grow on idle cores until these processes begin to, and then `give_way`.

        It takes only memory that is free, and none unless the host can take pages back.
        """

        def grow() -> None:
            with contextlib.suppress(OSError):
                os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
                while self.grow(nbytes):
                    pass

        nbytes = min(nbytes - AHEAD * BLOCK, free_bytes())
        if nbytes < BLOCK or not is_worth_having():
            return
        with contextlib.suppress(OSError):
            most, give_up = _used(pids) + 2 * BLOCK, time.monotonic() + _GROWING
            for _ in range(_THREADS):
                in_background(grow)
            while _used(pids) < most and time.monotonic() < give_up:
                time.sleep(GLANCE)
        self.give_way(pids)

    def give_way(self, pids: Sequence[int]) -> None:
        """Shrink as these processes grow, until nothing is left or one of them ends."""
        count, give_up = len(self.blocks), time.monotonic() + _LONGEST
        with contextlib.suppress(OSError):
            while self.blocks and time.monotonic() < give_up:
                self.shrink(max(0, count - AHEAD - _used(pids) // BLOCK))
                time.sleep(GLANCE)
        self.shrink(0)

    def shrink(self, count: int) -> None:
        """To so many blocks, for good."""
        with self._lock:
            self._may_grow = False
            del self.blocks[count:]


def is_worth_having() -> bool:
    """Whether the host takes pages back. A kernel that never overcommits would refuse the workers
    their arrays because of it."""
    with contextlib.suppress(OSError):
        return any(_BALLOONS.glob("virtio*")) and _OVERCOMMIT.read_text().strip() != "2"
    return False


def free_bytes() -> int:
    """How much ballast could be had without pushing anything out."""
    return os.sysconf("SC_AVPHYS_PAGES") * mmap.PAGESIZE - AHEAD * BLOCK


def _used(pids: Sequence[int]) -> int:
    return sum(int(stat_of(pid)[21]) for pid in pids) * mmap.PAGESIZE
